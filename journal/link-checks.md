# Finding a slow link from the leader

**Problem.** A chunkserver with a slow link, a blocked port or a link that drops large packets keeps sending heartbeats. The leader kept choosing it for new chunks, parity, copies and
computations, and `status` named no fault. Neither end of a late transfer can tell whose link is slow, and a full link delays transfers just as a faulty one does.

| Option | Result |
|---|---|
| Count the reports of peers, and act on those of two racks | Not built. One decoder or one writer is a single reporter, and an avoided server has no traffic that would show its recovery |
| Let each writer time the hops of its chain | Not built. Every client would repeat it, and background jobs have no client |
| Measure all links periodically | Not built. It adds traffic to an idle cluster, and a round takes minutes at 12,000 servers |
| A late transfer causes a measurement by two other servers | Chosen |

**Design.** Clients, chunkservers and the leader's own jobs report late transfers. The leader picks two witnesses in other racks. One exchanges growing payloads with the suspected server,
and it with the other, until they reach an eighth of the bandwidth (at most 16 MB/s) or 0.25 s have passed. If one fails, new witnesses measure all four connections and their own for up to 0.75 s. The server is slow if
they reach that rate, and both of its connections in one direction stay below it and below a quarter of theirs. A faulty witness spoils its own reference, so it condemns nobody. A slow server is measured again every 5 s.

A server whose connections [carry that rate](bugs/readers-hide-a-link-that-receives-slowly.md) is busy, not slow, and is not measured. Behind a busy uplink, the witnesses come from the same rack.

**What failed.**

- The first rule was only relative. With all links at 1% of their configured rate, a loaded server looked slow beside two idle ones, and `SlowServerLinksAreNotTakenForSilence` sent
  2.06 times its data and failed an upload. The witnesses must now reach the absolute rate.
- The load was first taken from completed frames. Frames that share a slow link all complete at the end, so it now comes from the transport's counters.
- Payloads that started at 16 KiB clogged links of 10 kB/s (`ChunkStaysOpenWhileAFrameIsLate`). They start at 1 KiB, and grow only if the next should return in time.
- The loss of a rack made the 16 sources of each encoding late, and their checks all chose the few idle witnesses, whose links reached 46% during a repair (`DoesNotDelayRackRepairBeyondItsBound`).
  A silent server now explains a late transfer, the first measurement uses two connections instead of five, and a witness is used again only if there is no other.
- With 0.75 s for the first measurement too, an isolated server still doubled a short compaction for 2 of 9 seeds.
- One fast echo of 16 KiB cleared a link. On real processes it passed 20% packet loss by chance, where uploads took up to 22 s, and fitted into the burst of a 100 Mbit/s limit. A measured
  payload now takes at least 8 ms at the target rate. The slowest of six uploads then took 3.9 and 4.1 s instead of about 1.2 s, and `status` named the server.
- A rebuild kept its rates until the slow destination confirmed the cancellation, which added 6.6 to 15.6 s in simulation. The leader now abandons the call.

**Jobs.** Encoding and compaction abandon a request once a disk that they need has become slow, and start again at once. The third attempt abandons nothing, so that a job also ends if every disk
is slow while it is used.

**Result.** In simulation, the four faults of `slow_destination_test.cc` add 0.7 to 4.0 s to an upload, a repair, a rebuild, an encoding or a compaction.

**Cost.** Three new methods and three heartbeat fields, which 0.4.0 refuses or ignores; a check that involves such a server has no result. A client with a frame that is a second late sends
the leader at most two small requests a second. The leader runs at most 64 checks a second. A chunkserver reads the counters of up to 256 connections for each heartbeat.

A disk now counts as slow once its operations have been overdue for 1 s instead of 2 s, which had left a cold encoding no margin. The payloads are outside the cap of background copies.

**Limits.** A job that starts again repeats its earlier work. Nothing is found if the real links are slower than a quarter of `network.host_bandwidth` and than 32 MB/s, because the witnesses then fail too.
