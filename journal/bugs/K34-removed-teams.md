# Removed teams counted against the limit

**Found.** A review listed it, and a model that tested the masters could add no team after 100,000 additions and removals
(`removed_teams_count_against_limit.py`).

**Cause.** The limit applied to the table of ids, which are never reused, because chunks and sessions can refer to a removed team.

**Fix.** From level 3 it applies to the existing teams. The record of a removed team counts against the metadata budget, and the totals of
`/` no longer visit it.

**Test.** `QuotaChargeTest.RemovedTeamsDoNotCountAgainstTheLimitOfTeams`.

**Cost and limits.** Each removed team keeps an estimated 320 bytes.
