# Concurrent small files fail on a client link of 96 kbit/s (open)

**Found by** the model that fixed [concurrent uploads](repair-1-concurrent-small-uploads.md), in the simulator. That run proves little, because the simulator delivers 128 KiB
at once, which takes 11 s on such a link. Real processes behind a shaped link with a queue of 1 s show it too (`concurrent_small_files_cross_a_very_slow_link`).

| `put -r` of 16 files, one run each | Result | Sent | With probes at a third of the round-trip time |
|---|---|---|---|
| 16 KiB | Succeeded in 43 s | 0.5 MB | Not run |
| 64 KiB | Failed after 153 s | 1.8 MB in 12,864 packets | Failed after 106 s; 1.3 MB in 3,229 packets |
| 200 KiB | Failed after 179 s | 2.1 MB | Failed after 285 s; 3.4 MB |

**Cause.** Most chunks were abandoned for a silent server: the probes, 20 a second for each server, overflow the link and are lost. Others had their connection
reset. By the code, a server does that to a frame that advances by less than 256 KiB in 30 s, as it does when many connections share this link.

**Tried.** Fewer probes, as in the last column. That was not adopted, because the uploads still failed.

**What remains.** The send window would have to include small frames and fall below 1 MiB. One stalled disk could then hold up all small appends of a client.

**Second attempt.** The servers accepted 32 KiB instead of 256 KiB in 30 s, and above a round trip of 400 ms the probes were sent at half of it, with a longer timeout. One of two runs
succeeded, in 128 s with the cluster's start, and the unchanged code failed. Most failures are connections that were never established, which have no round-trip time. It was not adopted: it
would also make the detection of a silent server depend on the load.

**Third attempt.** In a failing run, most packets on the link were probes, and abandoned connections kept sending. All rows but the first two accept 32 KiB in 30 s. The link needs 87 s.

| Variant | Runs: seconds |
|---|---|
| [Credits for the batches](tree-uploads-stall-another-team.md), as now | Failed |
| At a low rate, a third batch waits while the first two advance | Failed |
| Only the 32 KiB | Failed |
| The waiting batch | 172 |
| At most three pending probes above a round trip of 300 ms; also the waiting batch | 124; 126 |
| No probes in the first 0.5 s of a long round trip | 128, 157, failed |
| That, and the waiting batch | 118, 133, 165 |

Even the last row took one to six healthy servers for silent in each run, mostly during a handshake, so its successes are partly chance. Fewer probes would also take a distant, lossy server for silent more often. None was adopted.
