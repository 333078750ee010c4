# Batching the requests of masters

All figures come from `bench/scale` on 16 cores of a 32-vCPU machine that ran other work, at a load average of 20 to 170.
The leader's loop often waited for a core for a third of the time, and identical runs differed up to threefold.
`docs/scale.md` has the figures of an idle machine.

**Problem.** The targets are 600,000 operations/s of the mix and 250,000 commits/s; an idle machine reached 166,000 and 52,000.
A commit cost the leader 16 to 19 µs, of which applying it took 3 to 5. The profile was flat: jemalloc 10.6%, `sendmsg` 9.5%,
libc 4.1%, libcrypto 3.1%, and then dozens of coroutine frames, timers and Protobuf copies at 1 to 2% each.

| Option | Result |
|---|---|
| Make each layer cheaper | Not built: no entry of the profile was worth a tenth |
| Answer queries on other threads | Not built: readers would need a consistent view of every table while the loop applies commits, and four followers already share the queries |
| Combine the commands of different clients on the leader | Not built: it saves the log's share, but not that of RPC |
| Batches as repeated Protobuf fields | Not built: RPC, the command and the reply would each still parse or copy every request |
| Batches as bytes, from the client to the state machine and back | **Chosen.** The leader's only work for each mutation is to apply it |

## Gains

Alternating runs of 1.5 s with 200 modelled chunkservers and 16 clients, in thousands of operations a second. The two tables
are separate series; the second ran at real-time priority, which removed most waits for a core.

| Version, each including the previous | Commits | Mix |
|---|---|---|
| Before | 25, 38, 46 | 30, 63, 76 |
| Batches, and HMACs from saved hash states | 28, 59, 74 | 67, 97, 138 |
| [Read votes](master-read-votes.md), huge pages, incremental refresh, and the new event loop with connection threads | 62, 90, 94 | 141, 153, 196 |
| One small append in flight to each follower | 81, 86, 86 | 84, 178, 223 |

| Version | Pending operations of a client | Commits | Mix |
|---|---|---|---|
| All of the above, with spare chunks in the load and queries kept off the leader | 128 | 95, 123, 128 | 177, 298, 366 |
| Prefetching the files of a batch, and twice the threads in the load generator | 128 | 82, 138, 148 | 327, 402, 469 |
| The same | 512 | 134, 150, 183 | 569, 593, 631 |

The changes within a row were not measured separately. The gain of the single append is within the noise, and so is that of
prefetching for commits. With 128 pending operations the round trips limit the mix, so the peak scenarios now use 512.

- **HMACs.** OpenSSL 3 allocates several times to copy a keyed context. Two copies of a `SHA256_CTX` replace that, for tokens
  and heartbeats.
- **One small append in flight.** A follower writes one record at a time. Of four appends in flight, three carried the first
  few entries after an acknowledgement, and the rest waited for a free slot.
- **Choice of master.** A client left its master whenever one call was pending there, so 3,000 clients connected to all five.
  It now moves for two pending calls, and to the leader only for 32.
- **Prefetching.** Resolving a path and appending an extent are a chain of about eight dependent cache misses. A batch advances
  all its chains one step at a time.

## What limits the rates now

The leader's loop at 87,000 commits/s, with 12,000 chunkservers and 15 million chunks, before prefetching. Shares include
callees, except that a quarter of the samples had no complete stack.

| Part | Share |
|---|---|
| Applying commits | 35%, of which `FindChild` 12% and `WriteExtents` 9% |
| `sendmsg`: appends to four followers, replies, and three seal requests for each full chunk | 10% |
| jemalloc; libc; libcrypto | 6%; 6%; 4% |
| Page faults for the growing log and state | 3% |
| Server refresh and heartbeats | 5% |

The target leaves 4 µs for a commit, and applying one took 3.7 µs of the loop in that run, and 2 to 3 µs in a quieter one.
One thread applies the log, so 250,000 commits/s needs nearly a whole core for that alone. The next step is to apply on a thread
that does no I/O. At that rate the load also fills 3,900 chunks a second, five times the 200 GB/s of the design.

**Batches do not help the open loop** of 3,000 clients, most of which have one request at a time. At 60,000 operations/s the
leader's loop spent 14% in `sendmsg`, 18% polling for work, and 8% applying commits. The p99 there was 43 to 253 ms in the
runs without errors, and 9.4 ms in the best run at 30,000/s; in each, the loops waited for a core for 7 to 45% of the time, so
these runs do not show what an idle machine does.
