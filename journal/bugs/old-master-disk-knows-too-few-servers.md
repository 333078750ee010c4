# A master disk from before a restore stayed out after servers were replaced

**Found by** a model that tested [the fix for such disks](t9-core-6-disk-from-before-a-recovery-leaves-no-leader.md).

**How it showed.** Two of the four chunkservers that the disk knew had been drained and stopped. The master never joined, so the loss of one rack stopped the service.

**Cause.** The master needs a server quorum as proof of the acceptance, and counted it in its own, outdated table.

**Fix.** The members of the restored group count the same quorum in their table, and state the result in each request. They need no leader for that, so it also works after a power cut.
A member states nothing while its restore is pending or once it is superseded.

**Second fix.** A model that tested the change added an empty chunkserver disk to the lost rack and the power cut. Two of four stamps were then no quorum for anybody, and no leader was elected
(`old_master_disk_and_empty_chunkserver_stop_the_election.py`). One stamp now suffices if the member's state has a reconciled disk: an acceptance resets all of them, and a leader reconciles one only once it has succeeded.
`test_masters_restart_without_a_rack_and_with_a_disk_from_before_a_recovery` has such a case now.

**Rejected.** A confirmed peer as the proof: `accept-restore --without-quorum` confirms one, and after a power cut there is none.

**Test.** `test_old_master_disk_joins_after_servers_were_replaced`, with and without a power cut, failed before the fix.
