# Replicas stayed unsealed while a former leader was down

**Found by** a model that tested the fixes.

**How it showed.** The leader's rack was lost during an upload, and stayed down.

- A flipped bit in a record header of one replica and in a data block of the other made an acknowledged object `LOST`.
- The repair of 100,000 committed bytes before 59 MB of uncommitted ones had not ended after 100 s at 2 MB/s, against 11 s in 0.2.0.
- `audit` failed for damage in the uncommitted bytes, which neither `fsck --deep` nor scrubbing found.

**Cause.** An unreleased fix for [unchosen writes](t9-operator-2-recovery-applies-an-unchosen-write.md) left longer replicas under their open name while a master was absent.
An open replica is loaded without an index, so its headers are the only copy of its checksums. Repair took the uncommitted bytes for padding, and scrubbing ends at the committed length.

**Fix.** That mechanism is removed. Loading an index under an open name was not tried: it would change how every replica is read after a crash, and fix only the first symptom.

**Cost.** The bug of unchosen writes is open again. It needs the loss of a majority of the masters and a recovery from the one that stopped first.

**Test.** `ReplicasAreSealedWithAnIndexWhileTheMasterIsDown` fails without the fix.
