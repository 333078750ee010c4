# Runs on real machines

The figures are in [scale-runs.md](scale-runs.md). This entry records how they were obtained and what they found.

**Order.** 20, 100 and 400 racks, each started only after the smaller one was clean. The three runs
used three commits (05a3ef6, 9b164c2 and 87c875c), because fixes landed in between; the fall of the
longest stall from 2.2 s to 0.7 s comes from a client fix, not from the size.

**Choices made before the first run.** The heartbeat interval was raised from 250 ms to 2 s at all
sizes: 48,000 datagrams a second through a user-space tunnel would have measured the tunnel. The
default interval at 12,000 real servers is therefore untested. Each chunkserver counts as a host,
since 30 servers splitting one host's cap would repair at 0.5 MB/s each.

**Findings.**

- The mount could report a rename as done without doing it. The audit's linearizability check found
  2 such histories in 896 at 400 racks; local runs had not. With a round trip of 2 ms, another
  client's rename often falls between the kernel's lookups of source and destination. Both names then
  resolved to one inode, and POSIX says that renaming a file onto itself succeeds. First guess: the
  command line's `mv`, which looks at the destination before it renames; but the second history had no
  command-line rename in it. Fix: a FUSE node is now a file under one name. The regression test failed
  within a second on the old binary. The audit was not repeated on real machines after the fix.
- The benchmark kept its access keys with `--keep` and ran into the limit of 64 keys per team.
- `locate` counted as read traffic in the list of busiest teams.
- The disk audits found 8, 16 and 60 of the 38, 198 and 798 flipped replicas still damaged. Each of
  those chunks had three other intact racks. They are probably surplus or moved copies that wait for
  their deletion delay; that was not checked one by one.
- Status called the scrub overdue at the end (4m 39s and 4m 55s against 4m). One rack had been off
  for over a minute of that period.
- At 100 and 400 racks, background copies of up to 460 MB/s ran without any fault. The compaction
  counter was not set at 400 racks, so this is the rebalancer, reacting to disks that hold about
  three chunks each. It stays inside the cap, but it is needless work on a nearly empty cluster, and
  it competed with the goodput measurement. The tolerance now has a floor of 32 chunks, and open
  chunks no longer lower the mean length from which it is computed. Only a simulated test confirms this.

The first series had these figures at 20, 100 and 400 racks: a worst p99 of 0.48, 0.80 and 1.07 s at 25 MB/s per rack and of
0.56, 0.99 and 2.81 s at 31, and a longest request of 2.2, 0.7 and 1.0 s when a rack lost power silently at 10 MB/s per rack.

## Second series

The first series left two suspects for the lower goodput at 400 racks: needless rebalancing, and a TLS handshake for nearly
every request. The rebalancer got a floor of 32 chunks, and a handshake lost one round trip and about 30% of its CPU time
(`event-loop.md`, `connection-threads.md`). **Both guesses were wrong, or minor:** the worst p99 at 400 racks was 1.13 s at
25 MB/s per rack and 3.10 s at 31, as before.

The third suspect was the test network, which above 256 machines delays the first packet to a peer after 30 s of silence. I
expected one datagram from every machine to every other, each 15 s, to remove that delay. It made everything worse:

| 400 racks | Goodput, GB/s | p99 of the median client, s | Worst, s |
|---|---|---|---|
| 25 MB/s per rack | 9.88 | 0.62 | 1.13 |
| The same with those datagrams | 9.71 | 1.33 | 3.08 |
| 31 MB/s per rack | 12.05 | 1.08 | 3.10 |
| The same with those datagrams | 9.22 | 9.28 | 18.8 |

Some 33 small datagrams a second cost a machine nothing by themselves, so the network's own cost grows with the number of open
paths. That points at the network, but does not prove that rackfs adds nothing; no machine was profiled. The rows with
datagrams also ran later, on fuller disks. The worst of 100 clients is a harsher measure than the worst of 5, so [scale-runs.md](scale-runs.md)
now gives the median too.

**Disk audits.** Two minutes after the bit flips at 100 racks, half of the scrub period, 20 chunks had a damaged replica and only
two intact ones. Five minutes later none had. Four chunks of 60,000 bytes were left with two sealed replicas. That is the size of
the audit's overwritten registers, and `locate` on all 826 files of the audit found none of them, so they were waiting for deletion.
At 400 racks, 11 sealed replicas were damaged, each beside three intact ones. So were 213 unsealed files, while no chunk was open;
they are probably the torn remains of abandoned chunks, and were not examined one by one.
