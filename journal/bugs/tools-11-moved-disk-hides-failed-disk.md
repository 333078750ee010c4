# A failed disk stopped counting when another old disk took its path

**Found by** a model that tested the operator's tools (`failed_disk_is_hidden_by_moved_disk.py`).

**How it showed.** A host lost its first disk, and its second one was mounted at the first path after a reboot. `status` showed no fault.

**Cause.** A failed disk counts as replaced when a working disk of its server has its path. The records did not show whether that disk was new.

**Fix.** At feature level 3, a registration that moves a known disk to the path of an absent one gives the absent one the vacated path.
The fault then names the directory that has no disk, and a new disk there ends it.

**Rejected, by reasoning.** Counting only a disk that registered later as a replacement fails in this very case, where the second disk is the later one.

**Cost.** None.

**Test.** `ClusterStateTest.AbsentDiskGetsThePathThatAMovedDiskHasVacated`. The script passes.
