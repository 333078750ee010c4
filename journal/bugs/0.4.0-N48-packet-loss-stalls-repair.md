# Steady packet loss stalled a repair (partly open)

**Found by** a model that tested repair; see [the first attempt](repair-with-heavy-loss.md).

**How it showed.** With 14% loss, `lossy_links_slow_repair.py` had 20 of 21 chunks left after 30 s, which is twice its bound, and the repair took minutes.

**Cause.** CUBIC's window falls so far that most losses need a timeout of 200 ms, which then doubles.

| Option, on all connections between servers | Time with the dead timeout of 10 s, one run each; the bound is about 15 s |
|---|---|
| 16 connections for the fetches | 26.8 |
| A least timeout of 20 ms, and linear timeouts for thin streams | 26.8 |
| BBR | 22.2 |
| BBR with one or both of those timeouts | 22.3, 22.5, 22.6; and 17.1 with earlier acknowledgements too |

**Fix.** A source switches a connection to BBR and both timeouts once more than one in nine of its replies finds new loss. That leaves consensus and ordinary repairs unchanged.
With 14% loss, five runs took 22, 25 and 30 s, and twice had one chunk left after 30 s. Switching the requester's end too took 22 to 45 s, and was dropped.
`repair_exceeds_link_cap.py` peaked at 23.0% with 5% loss, and at 22.0 and 22.2% with 14%, in the variants just before and after this one.

**Remains.** The last chunks still wait for single stalled connections, and a failed first attempt starts again. The bound cannot hold at 14%: the retransmissions and the headers alone take 29% more.
Before this change, 2% loss met the bound, and 5% missed it by 1.1 s. With BBR, 5% missed it by 0.8 and 1.4 s.

**Cost.** It needs BBR to be allowed, and Linux 6.15 for the timeout. Such a connection no longer yields to others, within the rate of its copy.

**Test.** Only that script, which remains an expected failure. The simulation has no TCP.
