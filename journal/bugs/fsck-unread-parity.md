# The summary of `fsck --deep` implied that it had read the parity

**Found.** With all six parity files of a cold stripe deleted from the disks, `fsck --deep` printed "0B without parity" and "0 under-replicated", although one more fault would have lost data.

**Cause.** It reads the replicas of files, and takes the state of their stripes from the masters' records. Only the manual said so.

**Fix.** The summary and the help say that only the scrub verifies parity. Reading it would need tokens for chunks that belong to no team, and that encode other teams' data.

**Test.** `test_commands_change_cold_files`.
