# Compaction of tiny appends timed out in every pass

**Found by** a model that tested the core (`tiny_appends_block_compaction.py`).

**How it showed.** With 64,000 appends of 8 bytes on disks of 20 MB/s, every job failed. The other files of its batch were never compacted either.

**Cause.** The leader sizes an assembly request and its timeout by payload, but a source reads 4 KiB for each append. Each pass repeated the same request.

**Fix.** When the destination reports a transient error and the sources are still reachable, the job repeats the request with a sixteenth of its length,
down to 16 bytes. Each success raises that limit by a quarter. Only the leader changes, so it works with chunkservers of earlier releases.

**Rejected.** A longer timeout would hold the reserved bandwidth for as long, and delay repairs. A trace also showed fetches that expire in the source's queue
before the request does, as in [the same bug of repair](r2-storage-4-tiny-appends-delay-repair.md).

**Result.** In one run, the script's job ended after 50 s, and none failed. That still exceeds the script's limit of 45 s, which had to be raised to see it.
One disk needs 52 s for these sectors at 25%, and three need 17 s.

**Cost.** Requests keep expiring as the limit grows, about one in twelve in the test. Such a request can delay a repair by its timeout, as before. A job whose source is
reachable but keeps failing sends up to five requests instead of one.

**Test.** `TinyAppendCompactionTest` failed before the fix. Its first limit, three simulated minutes, was too short: the sectors take 52 s, but its two
interleaved files were copied at a third of that rate.
