# The simulator took a partitioned server for a live one

**Found** by seed 20125 of `rackfs_simulate --variant even-masters`: "live server was declared dead". The declaration was correct, since no member of the group had heard from that server for 8 s.

**Cause.** A partition does not include the hosts that are created during it. The checker therefore counted a successor as reachable, although the server could not have learned its address.
The loss of a rack then left only three of six masters that were both running and unreachable.

**Fix.** A master that was created since a server last reached the group counts as unreachable for it.
