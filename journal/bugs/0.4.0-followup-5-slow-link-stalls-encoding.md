# One slow link stalled encoding

**Found by** a model that followed the leads of other testers.

**How it showed.** With one of ten servers sending 2 Mbit/s, up to 25 of 36 chunks had no parity after 90 s, and `status` named no fault (`slow_link_stalls_encoding.py`).

**Cause.** Sources, workers and parity disks were chosen without regard to earlier timeouts, and each request waited for at least 10 s.

**Fix.** A late or failed request makes the leader [measure its links](../link-checks.md). A slow server is then the last choice as a source, a worker and a parity disk. A job that needs it
starts again at once, and each request lists the other replicas of its sources.

**Test.** `SlowChainTest.EncodingLeavesTheServer` and `ColdEncodingLeavesTheServer`.

**Cost.** A job that starts again repeats the ranges that it had computed.
