# What limits each missed speed target

[performance-0.1.0.md](performance-0.1.0.md) and [scale-runs.md](scale-runs.md) have the figures. This entry names the limit of each missed row, and the entry with its
profile and the designs that were tried.

| Row | Limit | Tried | Entry |
|---|---|---|---|
| Twice Ceph's goodput in a rack loss | The one disk: both systems reach fio's rate for the mix | io_uring, buffered I/O, preallocation | `disk-interface.md` |
| tmpfs writes | Three copies into new tmpfs pages, and wakeups; no thread is saturated | Four stripe layouts, client fan-out, file reuse | `client-data-path.md`, `replica-format.md` |
| tmpfs reads | Three copies of each byte, and the one thread that consumes a stream | All replicas on three more loops (kept), `mmap` reads, verification only in the client | `client-data-path.md`, `disk-interface.md` |
| CPU per GiB | Socket calls are half of the profile | An own epoll loop (kept), Reno within a host (kept), verification only in the client | `event-loop.md`, `disk-interface.md` |
| 64 KiB append | Two syncs in sequence, of the replicas and then of the log | Fan-out of a lone frame (kept), zero fill (kept), `O_DSYNC` | `replication-topology.md`, `replica-format.md` |
| 1 MiB chunks | Each frame creates, syncs and seals three files | The index with the last frame (kept), file reuse | `client-data-path.md`, `replica-format.md` |
| `get` | The destination's page cache | Mappings, direct I/O | `local-transfers.md` |
| Spinning disks | The start, before streams are paced, and the tail | Paced bursts and an I/O scheduler (kept) | `spinning-disks.md` |
| Stall of a silent rack near the roofline | Queueing at the uplinks, also without a fault | Hedging, link probes | `silent-peers.md`, `shaped-writes.md` |
| Stats and creates | About 10 µs for each loopback send; the log's sync | Read votes, polling, a lent loop (all kept) | `master-read-votes.md`, `client-small-operations.md` |
| Peak commits; p99 during background work | The leader's one loop | Batching, prefetching, smaller snapshot pages, longer pauses (all kept) | `master-batching.md`, `master-background-work.md` |
| Small operations of the gateways | The library's own rate; three queries for a stat on the mount | Several clients, replies from callbacks (kept), a metadata cache (off) | `s3-gateway.md`, `mount-request-path.md` |
| Goodput per rack at 400 racks | Probably the test network | Cheaper handshakes, no needless rebalancing (kept) | `real-machines.md` |

## Changes for the worse

The same comparison ran before the event loop, batching and striped reads, on another virtual machine of the same type, with
the peers on BBR and with a slower data generator. Those differences favor the peers now, so none of these is isolated:

| Ratio to the best peer | Before | After |
|---|---|---|
| tmpfs write, 16 streams | 1.39x (2,373 MB/s) | 1.10x (1,945 MB/s) |
| tmpfs read, 16 streams | 0.77x (7,426 MB/s) | 0.63x (6,304 MB/s) |
| Read CPU s/GiB, 1 stream | 0.63x | 0.82x |

The last has a known cause: the three extra loops of a fast stream, which raised its rate from 0.58x to 0.84x on the disk. The
first two were not investigated. The repair of a rack on the real masters, at 400 times its speed, went from 35.4 to 43.1 s, probably
because background work now pauses for clients; in simulated time it takes 1.11 times the minimum.

## The main job

On the machine of the peer comparison, 1,100 MB/s with a killed rack had a p99 of 179, 346 and 339 ms, and 1,400 MB/s did not finish
within 45 s in any of three runs. The alternation with the baseline is from a second machine. There the baseline's p99 was above 1 s
at 1,100 MB/s even without a fault, although it had once had 144 ms, so absolute figures of this disk do not carry over between
machines. The current script cannot drive the baseline's binary; each version ran its own.

## Full-size metadata, before and after

| Measure | Before | After |
|---|---|---|
| p99 at 60,000 operations/s, ms | 129, 238 | 10.2, 4.5, 3.8 |
| Peak of the mix, per s | 166,000 with 128 pending | 485,000 to 608,000 with 512 pending |
| Peak of commits, per s | 52,000 with 128 pending | 135,000 to 203,000 with 512 pending |
| Failover at that load, s | 13.9, at a tenth of the size | 2.1, 2.3 |
| Bytes per chunk, with its extent | 67 | 75, with the chunk's team and huge pages |
