# Repair made no progress with 14% packet loss (partly open)

**Found by** a model that tested repair, as a lead.

**How it showed.** With 14% of the packets that enter each rack dropped, none of 24 lost chunks of 4 MiB was repaired in 150 s.

**Cause.** TCP then delivers a small part of a copy's rate, and pauses for seconds. Copies at the full rate failed when a fetch or the task timed out, and a failure discards the whole copy.

**Result.** I made no change for this case alone. With [concurrent copies](K16-repair-exceeds-bound.md), the [bound on outstanding fetches](K17-retransmissions-exceed-link-cap.md) and the
[hedged SYN](lost-syn-delays-repair.md), 21 of 27 chunks were repaired in 150 s, and in another run all 22 in 270 s. I did not measure which of the three helped. The last chunks wait for the
doubled timeouts of later attempts, so the time is far above the bound. Larger chunks were not tried.

**Fix.** From the third attempt on, a copy that fails for a transient cause leaves its written records in its temporary file, which stays open, and the next attempt on that disk continues there.
The file is never a replica or a source. As before, it is installed only if all its block checksums yield the committed CRC, and if no flush has failed since its first write. After a mismatch it is discarded.

**Tests.** `RepairEndsOverConnectionsThatKeepPausing`, which was an expected failure, passes with 40 of 40 seeds. The simulation has no TCP, so it has long pauses instead of loss. `InterruptedCopyTest` covers the rules above.

**A first version** left the file on the other destination for an hour, because the leader drops the pending deletion of a disk that lists no replica. The listing now names these files.
On real links it kept nothing either: a whole chunk was one batch, which was not written after the deadline. Such an attempt now ends a batch after 1 s.

**Remains.** The fix makes the progress permanent, but is not faster on real lossy connections. With five local chunkservers and 14% of the TCP packets from their ports dropped, 22 chunks took
532 s, against 482 s without it (one run each). The first two attempts keep nothing, and no prefix was stored in the first two minutes.
The expected failure `lossy_links_slow_repair` shows it in 50 s: 20 of 21 chunks were left after twice the bound. Its control, without loss, repaired all 24 within the bound.

**Cost and limits.** Up to 16 temporary files on a disk, and a verification of three replicas before one is deleted. Attempts still alternate between destinations, each with its own prefix, and an attempt must
complete one record of at most 128 KiB to advance. Those records take 3% more space. A partial copy of a chunk with a lost block still starts at its first byte.

**Failed attempt.** From the third attempt on, I let a source that had replied stay silent for six timeouts. That helped in a simulation with pauses of 24 s, but left 8 of 25 chunks after 150 s on real links, so I dropped it.
