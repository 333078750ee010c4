# `team add` hid earlier trash entries

**Found.** A model that tested the operator's tools removed `/video` to make room for a team of that name, and could no longer list, check or restore
its files by path (`team_add_hides_trash_entries.py`).

**Cause.** The trash is indexed by owner and path, and a path selected only the entries of its current owner.

**Fix.** For the administrator, a team's path also selects the administrator's own entries. The team does not see them, because they were
never its data.

**Test.** `RemovalTest.OnlyTheAdministratorSelectsWhatWasDeletedBeforeATeamGotThePath` and
`RemovalTest.TrashPagesContinueFromEarlierEntriesToThoseOfTheTeam`.

**Cost and limits.** Listings work at every level. `undelete` and `trash purge` by path need level 3, because the log computes them.
