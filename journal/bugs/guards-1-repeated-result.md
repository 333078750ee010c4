# Repetitions of a large stored result stalled all masters

**Found.** A model that tested the guards with a raw protocol client stored a refusal that quoted a path of 1 MiB, and repeated its sequence
number 128 times in each of 400 batches. The masters stalled, and again after a restart (`repeated_result_stalls_masters.py`).

**Cause.** A path of the form `@000...ID` had no length limit, refusals quote it, and each repetition copied the stored result.

**Fix.** The leader refuses any string above 8 KiB before logging, which also keeps a session far from the 16 MiB limit of a snapshot
record. Repeating a stored result above 64 KiB returns a short refusal. That changes only the reply and not the state, so it applies at
every level, and to entries that are already in a log.

**Test.** `RequestChecksTest.RepetitionsOfAnOversizedResultStaySmall` and `FaultyClientTest.OversizedPathIsNotQuotedInAStoredResult`.

**Cost and limits.** The leader parses and encodes each batch. A leader of 0.2.0 still logs such strings.
