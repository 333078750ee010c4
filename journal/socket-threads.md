# Socket copies on the loop or on threads

## Problem

A client has one loop, and a single file should be read at 7 GB/s or more. `rpc_benchmark` confirmed that one loop copies
only about 3 GB/s from loopback sockets, and under 2 GB/s with TLS.

## Options

1. **Never offload.**
2. **Always offload** transfers of 256 KiB or more to 8 threads (commit 3b266c4).
3. **Adaptive:** offload transfers of 128 KiB or more while those of several streams took 60% of the last 10 ms.
4. **Adaptive with `SO_RCVLOWAT`**, so that a large read wakes the loop per 256 KiB and not per packet (chosen).

Calls of 1 MiB, one client loop, loopback, a shared 32-core AMD EPYC virtual machine with a load average near 5. Each cell
has three alternating 1 s runs in GB/s, then their median CPU microseconds per call for client and servers together.

| Load | 1. Never | 2. Always | 3. Adaptive | 4. With `SO_RCVLOWAT` |
|---|---|---|---|---|
| Read, 8 servers | 3.7 3.6 2.4; 527 | 12.7 13.0 10.9; 810 | 15.6 15.1 12.9; 641 | 16.2 14.1 12.2; 656 |
| Read, 8 servers, TLS | 1.4 1.8 1.4; 1,894 | 6.5 6.7 7.2; 2,202 | 7.2 8.0 7.9; 1,857 | 8.7 8.6 8.9; 1,729 |
| Write, 8 servers | 3.5 2.8 2.5; 621 | 9.5 9.6 9.4; 1,094 | 9.7 9.8 9.7; 838 | 10.6 10.6 10.4; 745 |
| Write, 8 servers, TLS | 1.6 1.1 1.2; 1,709 | 5.0 5.0 5.0; 2,322 | 5.1 5.2 5.8; 1,902 | 6.5 6.7 5.7; 1,763 |
| Read, 1 server | 2.4 2.9 2.7; 583 | 1.7 1.7 1.7; 1,072 | 2.6 2.5 2.2; 646 | 2.5 2.6 2.5; 586 |
| Read, 1 server, TLS | 1.5 1.2 1.0; 1,602 | 1.1 0.9 1.0; 2,162 | 1.0 1.0 0.9; 1,950 | 1.0 1.2 0.9; 1,882 |

I expected a handoff to cost about 15 µs and so to be negligible per MiB. On this machine it is not: a call with one in
flight takes 85 to 98 µs of CPU time across two cores and 27 µs pinned to one, and half of its profile is in the kernel's
task switch and wakeup. Always offloading therefore made a single stream a third slower at nearly twice the CPU time. The
adaptive rule keeps a single stream on the loop, and has 3.5 to 5.6 times the median throughput with 8 servers.
`SO_RCVLOWAT` by itself gains 8 to 24% of median throughput in three of the four parallel loads, and nothing in the first.
With one TLS stream, options 1 and 3 do the same work, so their difference shows the noise of the machine.

## TLS

`openssl speed` gave 2.6 GB/s for AES-128-GCM on one core (OpenSSL 3.0), so encrypting and decrypting 1 MiB takes 800 µs.
TLS adds about 1,050 µs per MiB in the parallel loads. In a profile of one stream, 62% of the time is in libcrypto, 23% in
the kernel and 6% in `memmove`.

OpenSSL reads and writes memory through a custom BIO, so that one system call carries 256 KiB and runs outside the lock of
the connection. Not built: `asio::ssl`, which passes each record through a 17 KiB buffer and its own system call; and
kernel TLS, which needs a kernel module that servers may lack. One stream of 150 GB passed two key updates.

Handshakes run on two threads of their own. One client opened 3,300 connections per second, with one call on each.
