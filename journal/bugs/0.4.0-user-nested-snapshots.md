# Each read-only snapshot of a team's directory contained the earlier ones

**Found by** a model that followed the manual as an operator. One file became 65,536 in 16 nights, and the team could remove none of them.

**Cause.** A team can keep a snapshot of its whole directory only inside that.

**Fix.** From feature level 5 on, a read-only snapshot into its own source is refused while that contains an unexpired one. The error advises a snapshot of a subdirectory.

**Options.** Omitting the earlier snapshots would make a snapshot differ from its source, and the lazy copy relies on equal totals.

**Test.** `ReadOnlySnapshotsDoNotNest` in `key_restrictions_test.cc`.

**Cost.** Such a nightly job fails from its second run on.
