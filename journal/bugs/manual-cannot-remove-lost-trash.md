# The manual's cleanup of lost trash entries failed

**Found by** a model that tested the [earlier fix](manual-purges-intact-trash.md). `undelete` refused an entry that is a directory, and one of a team at its quota, so `wait-healthy` kept failing.

**Cause.** `undelete` needs the path of the entry or an ancestor, but `fsck` prints that of the file. The destination was charged to the team's quota.

**Fix.** The manual selects the entry by its id below `/`, and restores it outside the teams' directories.

**Test.** `test_documented_commands_purge_an_entry_of_a_team_at_its_quota` takes its commands from the manual. Both cases failed with the earlier text.

**Cost.** The procedure needs the administrator's key.
