# Connection threads and connection setup

The machine and the method are those of `event-loop.md`.

## Problem

A loop that serves many connections, each with one pending call, spends its time in system calls: a loopback `sendmsg` takes
about 10 µs here, and everything in `src/rpc` less than 1 µs. One loop served 68,000 calls/s on 32 connections, and 24,000 on
1,024 TLS connections, whose state misses every cache.

## Options

1. **Everything on the loop.**
2. **Threads that own connections**, with their own epoll, framing and Protobuf. Not built: admission control must see a frame's
   prefix before its body is buffered, an idle server would pay two wakeups for each call, and the simulator would not run that code.
3. **The loop keeps epoll and the RPC layer, and passes batches of reads and writes to threads** (chosen). A stream has no
   state on a thread, so each 10 ms window chooses between zero and six threads from the measured load.

`rpc_benchmark --clients 8` with one server, three alternating runs of 1 s, in thousands of calls a second:

| Arguments | Option 1 | Option 3 | CPU µs per call, clients included |
|---|---|---|---|
| `--concurrency 4 --lanes 4` | 70, 67, 69 | 250, 259, 230 | 65 and 50 |
| `--concurrency 128 --lanes 128 --tls` | 22, 32, 23 | 137, 138, 124 | 180 and 77 |
| `--concurrency 256 --lanes 2 --tls` | 972, 1,029, 998 | 991, 966, 959 | 3.2 and 3.6 |

The last row batches its own frames, so it gains nothing. With 32 closed-loop clients, a cluster made 24,300 and 26,000 creates/s
without the threads, and 38,600 and 35,500 with them. A second series gave 39,200, 27,000 and 30,500 against 32,400, 42,800 and
41,500. Stats did not change, because the leader was saturated by its messages to the other masters.

Offloading those messages too gave 84,000, 96,000 and 99,000 stats/s against 87,000, 78,000 and 91,000. They stay on the loop, where
they cannot queue behind a batch of clients. Starting the threads at 40% utilization instead of 75% was within the noise.

With 1,024 TLS connections the loop is again the limit, at 7 µs per call. Its profile is flat: `epoll_wait` 11%, `TcpStream::Read`
7%, jemalloc 6%, `TcpStream::Write` 5%, and no other function above 4%. With pipelined calls it is the clock 9%, jemalloc 9% and
CRC32C 5%, so pooled coroutine frames or parsing on the threads could gain a tenth each. Neither was built.

## Connection setup

At 12,000 chunkservers, a client rarely calls the same server twice within its idle timeout, so most calls open a connection.

| Change | `rpc_benchmark --concurrency 1 --reconnect --tls`: connections/s | CPU µs for each, both sides |
|---|---|---|
| None | 734, 738, 589 | 2,229, 2,230, 2,663 |
| The server's choice of encryption in ALPN, not in a message after the handshake | 816, 716, 680 | 2,017, 2,215, 2,228 |
| None, in a second series | 420, 577, 985 | 2,898, 2,426, 1,953 |
| ALPN, and handshakes on the loop while at most four are pending | 784, 1,009, 1,270 | 1,333, 1,274, 1,102 |
| None, in a third series at a load average of 159 | 234, 308, 307 | 4,152, 3,988, 3,505 |
| **ALPN, and handshakes on the loop for up to a quarter of its time** | 366, 403, 378 | 2,731, 2,627, 2,492 |

The count of pending handshakes was the wrong bound: one with a refused key ends in its first step, so any number of those would
have run on the loop. This benchmark exceeds the time budget, so some of its steps still pass to the threads.

ALPN gains little on loopback. On a network it removes one of the four round trips of a first call. I expected the key
exchange to dominate, but OpenSSL was 31% of the profile, and the kernel, with six handoffs between threads, 50%.

Not built: a handshake without X25519, which gives up forward secrecy; session tickets, which add nothing to a pre-shared key;
and early data, which can be replayed. A pool of 12,000 connections would not help a client that returns to a server only every
few minutes. The effect on goodput at 400 racks was not measured.
