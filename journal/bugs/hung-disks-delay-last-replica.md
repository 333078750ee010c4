# A chunk with two replicas on hung disks kept one copy for ten minutes

**Found by** a model that tested dense servers. One disk hung in each of two servers. The last replica was copied after 605 s, but after 61 s
if both servers were killed, which is the larger fault.

**Cause.** Only the silence of its server made a disk overdue. A hung disk stayed suspect, and so counted as a copy, until its drain began
after two dead timeouts.

**Fix.** A disk that is heard but does not work is overdue once it has been failing for a fifth of the dead timeout. A working disk that only
awaits reconciliation is not, because a slow mass restart would then copy last replicas without the hold for mass silence.

**Test.** `DiskHealthTest.LastReplicaBesideTwoHungDisksIsCopiedAfterTheOverdueTimeout`, which also checks that one hung disk starts no copy.
