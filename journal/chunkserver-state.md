# Deciding when a replica stops counting

## Problem

The leader must neither wait forever for a disk that is unusable nor act on an observation that is out of
date. Each rule below replaced a simpler one that a test showed to be wrong.

| First rule | Failure | Rule now |
|---|---|---|
| A rollback of the masters shows in the chunkservers' stamps | After backup, one write and restore, no stamp was newer. The masters deleted all nine replicas of the newer file | The state records the accepted restore epoch, and any other value freezes the cluster |
| A server is dead when its heartbeats stop | A server that restarted with a cloned disk was refused but kept sending heartbeats. It stayed suspect, and its replicas were never replaced | An unregistered boot, and a disk that is never reconciled, time out too |
| A verification result marks the replica | A scrub batch replies after its last chunk. Two of six damaged replicas had been repaired by then and were marked again | Results for replicas that were repaired during the request are dropped |

## Choices without a measurement

- **The drain of a failing disk is not logged.** A logged drain would outlast a passing fault until an operator
  cancels it. The cost is that a new leader restarts the timeout.
- **The hold on mass silence has no state.** It follows from the current silences, so a new leader continues it.
  Deaths are still declared, so that status shows them. The threshold of 25% outside the worst rack lets a
  cluster of four or five racks repair the loss of two.
- **Open chunks are sealed when a server is overdue, not when it is suspect.** A seal makes the writer resend its
  uncommitted bytes, and only a copy needs it.
- **A disk with more than 256 bad replicas is not repaired in place.** One destination at 28 MB/s would need four
  days for 10 TB.
