# Local cluster launcher

## Problem

`cluster up`, `ps` and `down` are separate processes, and tests kill, pause and restart nodes between them.
They must agree on which nodes run. Many clusters start at once in parallel tests, and a master's address is
replicated state, so a port must stay valid while its node is stopped.

## Identifying processes

| Option | Result |
|---|---|
| Pid file and `kill(pid, 0)` | Rejected: true for a zombie, which lasts forever in a container without a reaping init, and for a reused pid |
| Pid file with the start time from `/proc/PID/stat` | Rejected: needs the zombie state and the boot id as well, and a launcher that dies between `fork` and the write leaves an unknown node |
| POSIX record lock taken between `fork` and `exec`; `F_GETLK` returns the holder | Chosen: no file content, and the kernel releases the lock |

A process keeps its lock for a moment after SIGKILL, so `kill -9` followed at once by `cluster up` would skip
the node. The launcher checks for a pending SIGKILL and then waits on a pidfd.

## Ports

Binding port 0 gives an ephemeral port, which any outgoing connection can take while the node is stopped. One
loopback address per cluster would remove all collisions, but tools expect 127.0.0.1. The launcher takes one
aligned range of consecutive ports below the ephemeral range, starting its search at its own pid. Wrong
guess: that nearby pids are enough to keep concurrent launchers apart. Two chose the same range in a sanitizer
run with 8 test workers, so the launcher now holds a bound socket on each port until it exits. A stopped cluster holds no reservation: a new cluster takes its range with a
probability of about 1 in 1,400 (calculated), and `up` then names the log with the bind error.

## Readiness

The leader's status alone is not enough: it still shows a just-killed chunkserver as live. Each node reports
through a pipe that it has bound its port and opened its disks, and end of file on that pipe reports a failed
start at once. The launcher then polls the status. A new 15-node cluster took 0.38 s, and a restart 0.32 s, on
a busy 32-core machine.

Wrong guess: that `--except-rack` could skip nodes of a new cluster. A new master group forms only with all of
its members, so the launcher starts them all and then stops the excluded rack.

## Start-up time of the binary

Median CPU time of `rackfs --version` over 100 runs, three alternating rounds, with a load average of about 35
on 32 cores (`/bin/true`: 1.1 ms):

| Linking | CPU time in ms |
|---|---|
| Shared libraries (45 entries in `ldd`) | 15.1, 14.7, 14.9 |
| Static Abseil | 11.3, 11.4, 11.0 |
| Static Abseil and Protobuf | 9.6, 9.9, 9.9 |

In a profile of `rackfs stat`, the kernel had 42% of the samples, the dynamic loader 28%, libcrypto 12% and
our own code 4%.
