# A writer stayed on a slow link

**Found.** It was a known limit of the write credits. A model that tested repair measured it against 0.1.0: with one server's link at 2% of
its rate, a 32 MiB upload had not ended after 150 s, where 0.1.0 needed 3 to 6 s (`writer_stays_on_slow_link.py`).

**Cause.** The credits replaced the client's stall timeout with the servers' judgement of their own disks. Nobody judged a link, because
neither end of a connection can tell whose link is slow.

**Fix.** When a frame has had no acknowledgement for 2 s, the client sends a payload to each of the three replicas, which echo it. The
payload grows only while one replica lags. That replica's link is slow if, twice in a row, it needs a second and eight times as long as the
others, while it carries less than an eighth of its bandwidth. The client then avoids its disk and resends elsewhere. A slow client link
delays all three echoes alike. It leaves the chain only if the masters then allocate one without that disk.

The first version left the chain in any case, and kept only the next one. A model that tested it found that this doubled a small upload on
three servers, from 12.7 to 25.8 s (`slow_link_without_alternative.py`).

A timeout for frames was not restored: it had made 32 uploads store 81 to 84% of their bytes twice.

**Test.** `DegradedLinkTest.WriterLeavesTheChain`, for each position and direction, and `UnavoidableLinkTest.WriterDoesNotResend`. On a
busy machine, the script's eight uploads took 3.5 to 16.3 s.

**Cost and limits.** A new chunkserver method, which older servers refuse, so a chain with one is not checked. A client with late frames
sends at least three echoes of 32 KiB for each check, and checks for at most a tenth of the time. Each client finds the link for itself. A
chain with two slow links, or a link that keeps frames below 2 s, is not left.
