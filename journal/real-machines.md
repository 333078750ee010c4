# Runs on real machines

The figures are in `docs/scale.md`. This entry records how they were obtained and what they found.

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
