# Concurrent uploads under 8 MiB all timed out

**Found.** A model that tested repair and overload started 100 uploads of 7 MiB against four 50 Mbit/s links. All failed after 60 s. One
upload of 2 MiB at 256 kbit/s failed too, while its link was full.

**Cause.** Less than 8 MiB was sent without a credit, so all uploads shared the links at once. A frame had a fixed deadline of 30 s, after
which it was sent again beside the old copy, and only an acknowledged frame counted as progress.

**Fix.** A full frame of 1 MiB needs a credit, unless the client has recently had a timely acknowledgement. The deadline of a write call moves
while TCP delivers its request, and the server counts it from the end of the payload. Delivered bytes, a granted credit and the wait in a
credit queue restart the timeout of the write. A server counts the streams that wait further down its chains when it admits a new one, and a
new write stops retrying refusals after a quarter of its timeout. On the way, credits alone still let 6 of 30 simulated uploads time out: a
second credit was requested as a new stream, and the waits at three servers added up. They also made a silent rack take 1.16 s instead of
under 1 s, because a new connection assumed a round trip of 250 ms; the handshake now supplies it.

**Regression.** The first version required a credit above 128 KiB. The timed test of a write flood then failed: its writes of 256 KiB waited in the
credit queue for up to 10.6 s, against a limit of 8 s and 5.7 s with 0.2.0. My first suspect, that a credit makes a frame a continuation, was wrong:
without that rule the wait was still 10.6 s, and without the early credit it was 6.0 s. Smaller writes are therefore left to admission control
again. A flood of writes between 1 and 8 MiB now waits in the credit queue; that was not measured.

**Test.** `slow_link_test.cc`. All 100 uploads of `concurrent_small_puts_all_time_out.py` succeed, in about 130 s, and the 2 MiB file is
sent once, in 69 s.

**Cost and limits.** A client's first write of 1 MiB or more takes one more round trip through its chain. Under sustained overload a new write
fails after 15 s instead of retrying for 60 s. Servers of earlier releases still drop a frame without a credit that takes over 30 s.

With the masters' default timeouts of 1 min, the simulated frame of 70 s lost its chunk in 2 of 24 seeds and was sent twice. The test was
given 5 min, which a model that checked the changed tests rejected; it has 1 min again.

The first guess, keep-alives that queue behind the frame, was wrong. They arrived, but did not ask to keep the chunk open: only a commit that
waited for its frames did that, and the small-file path has none. Now every late frame does. That took the test from 1 to 0 failures in
96 seeds, and `ShortIdleTimeoutTest.ChunkStaysOpenWhileAFrameIsLate` fails without it.

Sixteen concurrent small files on a simulated client link of 96 kbit/s still lose connections as stalled. That was not pursued.
