# A copy from a slow source was restarted for ever

**Found by** a model that tested repair (`repair_from_slow_source_never_ends.py`).

**How it showed.** With one source at a quarter of the task's rate, seven attempts in 330 s all reached their timeout, although
the other source was healthy.

**Cause.** Each attempt had the same timeout and tried the sources in the same order.

**Fix.** The next attempt [starts with another source](repair-7-repair-retries-source.md). After a timeout it also gets twice the
time, up to 16 times the first, which covers a chunk whose sources are all slow.

**Cost.** The first attempt still runs until its timeout, and its bytes are fetched again.

**Tests.** `RepairFailureTest.CopyFromSlowSourcesEnds` failed before the fix. The script is repaired after 62 s.
