# The event loop: epoll, polling and congestion control

All figures come from 16 cores of a 32-vCPU virtual machine that ran other work, at a load average of 35 to 170. At normal
priority, even one idle client's stat had a p99 of 5 ms there. With `chrt -r 1`, the old build had about the latencies of
the idle machine (stat: 0.33 against 0.30 ms), so runs use that unless they say otherwise.

## Problem

One client's stat took 0.30 ms, and 32 clients reached 36,000 a second. A stat crossed about eight threads that slept between
messages, and `socket-threads.md` had shown that a wakeup costs more here than the rest of a call.

## Options

1. **Asio's reactor.** It allocates a handler for each wait and each wakeup of the runtime, and its wait needs a read that has
   returned `EAGAIN`.
2. **Edge-triggered epoll** with a readiness flag for each socket. A short read means that the socket is drained. `Post()` writes
   to an eventfd only if the loop sleeps, and a timerfd is set only for an earlier deadline.
3. **Option 2, and polling** for up to 200 µs while the moving average of the waits is under 150 µs (chosen).
4. **io_uring.** Not built: it saves system call entries, and `do_syscall_64` is 1 to 2% of a saturated master's profile.
   `sendmsg` is 41 to 59% of it, nearly all in TCP's processing of both ends of the loopback connection.

`rackfs bench metadata` on tmpfs, five masters, one run each, before the masters' read protocol changed:

| | 1 client: create, stat (p50 in ms) | 32 clients: creates/s, stats/s |
|---|---|---|
| 1. Asio | 0.46, 0.34 | 19,300, 31,900 |
| 2. epoll | 0.45, 0.29 | 27,000, 38,100 |
| 3. With polling | 0.20, 0.12 | 24,400, 74,600 |

I expected the reactor and the extra reads to be the main cost. They are a fifth of it; the sleeps are the rest.
`rpc_benchmark --concurrency 1` at normal priority went from 11,500 and 21,500 calls/s to 37,700 and 31,200, at the same 37 to
47 µs of CPU time for each call.

## When to poll

A second comparison ran at normal priority and a load average of 80 to 97, so every core had other work. It used the read
quorum of one round trip. Each cell has two alternating runs.

| Rule | 1 client's stat, p50 in ms | 32 clients' stats/s | 64 KiB append, p50 in ms | 4 KiB read, p50 in ms |
|---|---|---|---|---|
| Never | 0.18, 0.08 | 84,100, 76,100 | 1.18, 1.08 | 0.46, 0.35 |
| **Moving average** | 0.047, 0.049 | 142,300, 132,400 | 1.32, 1.02 | 0.14, 0.20 |
| A table indexed by the last six waits | 0.083, 0.070 | 150,900, 140,900 | 1.12, 1.08 | 0.20, 0.14 |
| The table, 300 µs, and a lower threshold | 0.040, 0.037 | 189,400, 134,600 | 0.95, 1.06 | 0.13, 0.18 |

An append alternates long and short waits, so I expected a branch predictor to shorten it. It did not, beyond the noise, and
the commit "Predict short waits from the history of the last six" was reverted. With that table, a limit of 500 µs cut a 4 KiB read
from the disk from 0.65 and 0.58 ms to 0.40 and 0.29 ms, but raised the servers' CPU time by 60 to 100%. The limit stays at
200 µs.

Polling is suspended during bulk transfers, which are pipelined. `rpc_benchmark` with 1 MiB replies shows no cost:

| CPU µs per MiB, three alternating runs | Option 1 | Option 3 |
|---|---|---|
| 1 server | 551, 472, 545 | 467, 491, 477 |
| 4 servers | 533, 525, 525 | 536, 537, 544 |

`bench/scale` with 3,000 clients at 40,000 operations/s on these 16 cores was overloaded with and without polling. Identical runs
had a p99 of 45 to 1,540 ms, so it shows neither a gain nor a loss. Polling threads hide idle cores from the scheduler, which
could hurt when they outnumber the cores. `RACKFS_DISABLE_POLLING` turns polling off.

An idle chunkserver used 0.19% of a core and 19.0 MiB with polling enabled.

## Heartbeats

12,000 servers send a master a heartbeat every 20 µs, so its heartbeat thread polled continuously. The table has the CPU use of
three masters and of the modelled chunkservers in `bench/scale`, at 100 operations/s.

| Option | Masters, % of a core | Chunkservers |
|---|---|---|
| Polling | 272, 258, 268, 301, 278, 298 | 157, 158, 165, 212, 169, 175 |
| The socket's batching, and a sleep of 1 ms in the receiver | 228, 210, 200, 202, 221, 210 | 190, 208, 202, 233, 259, 251 |
| **The socket's batching alone:** mask its epoll events for 1 ms, then drain it | 126, 104 | 167, 142 |

A sleep above the socket saves nothing, because edge-triggered epoll still wakes the thread for each datagram. Those wakeups were 31%
of the senders' profile.

## Congestion control on loopback

A profile of one 1 MiB stream had only 15% in the two copies. `tcp_write_xmit` and the timer interrupts below it took about 18%:
this machine's default is BBR, which paces with high-resolution timers, and programming one leaves the virtual machine.

| `rpc_benchmark --concurrency 4 --reply-bytes 1048576`, two runs | GB/s | CPU µs per MiB |
|---|---|---|
| BBR | 2.9, 2.8 | 505, 513 |
| **Reno** | 5.7, 6.4 | 304, 253 |
| CUBIC | 6.2, 4.8 | 275, 359 |
| Reno, `SO_RCVLOWAT` up to 1 MiB | 4.5, 4.8 | 382, 338 |
| Reno, buffers of 256 and 512 KiB | 4.7, 4.2 | 350, 416 |
| Reno, `TCP_NOTSENT_LOWAT` of 128 KiB | 4.5, 4.9 | 361, 343 |

Writing 1 GiB to a cluster on tmpfs went from 2.23 and 2.33 GB/s to 2.56 and 2.79 GB/s. The servers' CPU time for the write and a read
went from 6.3 s to 5.8 and 5.4 s. The striped read stayed at 6.0 GB/s.

Only connections within one host switch to Reno, which every user may select. **The gain therefore applies to the local cluster
and to benchmarks on one machine**, where peers keep BBR. Between hosts the choice stays with the operator, and a system with
the usual default, CUBIC, never had this cost.

## What limits bulk transfers

A profile of all processes while one stream writes and reads 1 GiB on the disk:

| Share | Where |
|---|---|
| 33% | `sendmsg`: 6% in the copy, 13% in the receiver's TCP processing, the rest in page allocation and the sender's TCP |
| 17% | `recvfrom`: 9% in the copy |
| 13% | Page faults, nearly all in clearing new pages |
| 6% | CRC32C |

Not built: `MSG_ZEROCOPY`, which copies on loopback anyway; and `vmsplice`, which could save the sender's copy and pages, but does
not tell when a buffer may be reused and cannot serve TLS. Unix sockets would help only clients on a server's own host.
