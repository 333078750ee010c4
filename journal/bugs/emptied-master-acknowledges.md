# A master whose data directory was emptied kept acknowledging

**Found.** A model that tested the core read it in the code. With the directories of all three running masters emptied, `mkdir` succeeded and `status`
showed 3 of 3 available.

**Cause.** Writes and syncs of the open log segment succeed after it has been unlinked. Only replicas checked their link count.

**Fix.** A segment is opened with `requires_link`. The next segment cannot be created without the `paxos` directory, so the master has a failing disk
until it is formatted and restarted.

**Test.** `test_master_with_an_emptied_directory_acknowledges_nothing`.

**Cost and limits.** One `statx` for each log write; not measured. If files are removed but their directory stays, the master continues in a new
segment, and only the check at `paxos.verification_interval` notices the missing ones.
