# Read-only snapshots let a team exceed its quota without a bound

**Found by** a model-labelled review of read-only snapshots.

**How it showed.** A team with a quota of 1 MiB repeated `put`, `snapshot --read-only` and `rm --purge`, and stored 1 MiB more in each round until the leader's scan ended. That scan takes minutes for tens of millions of extents.

**Cause.** A snapshot of the team's own files starts without a charge, and nothing limited the number of such snapshots between two scans.

**Fix.** A snapshot is marked as unscanned until a scan that started after it has ended. Another one is refused retryably if the unscanned ones would exceed the quota together.
[The journal](../restricted-keys.md#the-bound) has the other options.

**Tests.** `test_read_only_snapshots_stay_within_the_quota` stored 5 MiB before the fix. `SnapshotChargeTest.UnscannedSnapshotsAreLimitedToTheQuota` covers a reload of the state.

**Cost.** The second of two snapshots that together exceed the quota waits for a scan, which is up to 5 s for a small team.
