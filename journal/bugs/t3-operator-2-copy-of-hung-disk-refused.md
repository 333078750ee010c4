# The copy of a hung disk was refused on another chunkserver

**Found by** a model that tested the operator's tools (`disk_of_hung_host_is_refused.py`).

**How it showed.** The only intact replica was on a disk whose operations never returned. Its copy on another chunkserver was refused as a clone
for as long as the old server ran.

**Cause.** A probe that hangs never fails, so the old server kept the disk's id. The leader gave a clone a new id only if the original was healthy,
so that a moved disk keeps its id once its old server releases it.

**Fix.** A clone also gets a new id once the leader evacuates the original, which covers quarantined disks too.

**Rejected and wrong guesses.** Counting a stall of twelve stall timeouts as a failure would start the repair of every disk behind a controller that
pauses for a minute. The first version of the test passed without the fix, because it stopped the old server.

**Cost.** The copy waits for the failure timeout, ten minutes by default. The script waits 62 s against a timeout of 60 s and still fails; a copy
that waits 92 s passes.

**Test.** `SalvageTest.CopiesTheLastReplicaFromACloneOfAHungDisk` fails without the fix.
