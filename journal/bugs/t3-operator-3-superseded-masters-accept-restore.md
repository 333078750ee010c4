# Superseded masters obeyed `accept-restore`

**Found by** a model that tested the operator's tools (`superseded_masters_accept_restore.py`).

**How it showed.** Two masters that a recovery had given up started again and froze. Their `status` pointed to `accept-restore`, which
succeeded. They then served overwritten content, acknowledged changes and froze the real group.

**Cause.** Only the requests of clients checked for a chunkserver with the stamp of a later restore.

**Fix.** The acceptance is refused while a chunkserver has such a stamp. If the newer group is lost as well, `recover` on one of the old masters
gives them a later restore epoch, so the operator is not locked out.

**Wrong guess.** The acceptance had been left open on purpose, as the way back to the old group, and a test asserted it. It is the same command
that every freeze recommends, so it does not show that the operator knows of the other group.

**Test.** `RestoreDataTest.MastersThatWereGivenUpServeNothingWithoutAChunkserver` now requires the refusal, and the way back through `recover`. It
failed before the fix.
