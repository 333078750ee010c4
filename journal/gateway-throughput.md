# Throughput of the mount and the S3 gateway

## Problem

On 40 reference servers, the library wrote 650 MB/s and read 1,009. The mount reached 495 and 803, and the gateway 611 for a multipart upload and 733 for one GET.
Sixteen parallel PUTs on eight cores had half the rate of MinIO. Both interfaces already use the library's streams, so the causes had to be in the steps around them.

Unless stated, the figures here are for diagnosis: they come from a 32-core Xeon with a load average of 30 to 110, where rates varied by a factor of four and CPU times by a tenth.

## Most of the gap was CPU priority in the benchmark

The emulated disks and links take 35 to 65 CPU s/GiB, which fills the machine. The benchmark raised the priority of the servers and of the library's client, because each stands for its own machine, but not that of the mount, the gateway or the commands.
I found that last, in the scheduler's statistics of their threads. The mount and the gateway now have that priority too, and so do the commands under `setsid --wait bench/main_job/run.py`.

Single runs of `--scenario wide --one-file-mib 2000` with one binary, at load averages of 87 and 111:

| | MB/s before | With equal priority | Busiest thread, seconds running; waiting for a core | The same with equal priority |
|---|---|---|---|---|
| Library write | 561 | 551 | | |
| `cp` to the mount | 419 | 613 | 1.07; 2.98 | 0.87; 1.35 |
| 16 parts of 64 MiB | 329 | 527, 562 | 1.12; 4.44 | 1.10; 1.75 |
| Library read | 1,022 | 1,021 | | |
| Read on the mount | 810 | 950 | 0.38; 1.37 | 0.70; 0.38 |
| One GET | 403, 571 | 990, 995 | 0.49; 1.70 | 0.60; 0.65 |

Both interfaces are now within 8% of the library or above it, and **like it miss 800 for writes on this machine; their reads miss 1,000 by up to 5%**. No thread runs for a third of a transfer, and the busiest still waits longer than it runs
during writes, so the machine's CPU limits those. The reads deliver about 250 MB/s in their first 0.4 to 0.5 s, while the stream widens, which is a fifth of their duration at this size.

## Writes to the mount

The kernel sends the next `WRITE` of a program only after the reply, so every step of a request is serial. In a profile of `cp`, the mount's largest item was its own copy out of libfuse's receive
buffer (19%), before the kernel's copy into that buffer (9%, and 7% for pinning pages one by one).

| Option | Result |
|---|---|
| Keep the receive buffer as the payload | Not built. With its header it takes 65 units of the buffer pool, so an 8 MiB segment holds seven, and a window takes 14% more memory than its limit |
| libfuse's `write_buf` with `splice` | Not built. It needs a pipe above `fs.pipe-max-size` for each thread |
| **`readv` into a header and a pooled buffer of 1 MiB** | The median `write` of 1 MiB took 481, 382 and 364 µs, against 668, 552 and 472 in alternating runs |

I expected that to matter more. In the simulated 40 servers, a writer that pauses 0, 400, 550 or 800 µs after each MiB gets 860 to 973 MB/s without any trend, because the chains limit it. A reader with those pauses
gets 1,119 to 1,128, 1,076 to 1,109, 1,074 to 1,082 and 1,037 to 1,039. The copy therefore limits only a faster link or a slower processor.

A run also keeps up to eight writes pending instead of one, like `put` from a pipe, because the client's loop takes none while it sends a burst. Its gain on the mount was not measured by itself.

## Reads: the benchmark's consumer was a limit

The benchmark read the mount with `cat` and the gateway with `curl`, through a pipe into Python, whereas it verifies the library's bytes in the reading process. Without any rackfs:

| MB/s, three runs | Through a program and a pipe | Read by Python into one buffer |
|---|---|---|
| A file on tmpfs | 1,766, 2,080, 1,685 | 3,330, 4,124, 3,310 |
| A server that sends from memory | 1,340, 1,238, 1,223 | 2,825, 2,330, 2,246 |

A consumer that barely exceeds the link's 1,196 MB/s cannot catch up after the start of a stream or a late piece. The benchmark now reads both directly, and still compares every byte. **Its figures for these two reads are therefore not comparable with earlier ones**,
and a program that is as slow as `curl` with a pipe gains nothing. The mount itself spends 0.5 s/GiB on a read without TLS: 23% to receive, 21% in the kernel's copy to the reader and 9% on CRCs. No copy is left to remove.

## Multipart uploads

`spinning_disk_benchmark STREAMS SEED wide-parts 2800` **simulates** the gateway's writes, in parts of 64 MiB. MB/s of three or four seeds:

| Concurrent parts | As it is | The first four chains of a stream are divided among the streams |
|---|---|---|
| 4 | 644 to 653 | 645 to 653 |
| 8 | 721 to 767 | 721 to 767 |
| 11 | 855 to 874 | 816 to 861 |
| 16 | 732 to 852 | 701 to 801 |

My guess that 16 parts open too many chains was wrong: fewer chains were slower. After streams began to bind their stripes late, six seeds with 3,400 MiB gave 808 to 894 against 794 to 872, and for 32 parts 832 to 912 against 902 to 954, so I left the rule. Dividing the chains would
halve the extents of such an object. A window that counts the chains of all streams changed nothing. The limit is that a part is acknowledged only when it is durable, so its chains drain before its
successor starts, and that 16 chains cannot have disjoint disks among 40. A single stream reaches 835 to 960 in this simulation. Ten parts of 8 MiB, the default of the AWS CLI, reach 503 to 506, and 64 parts of 16 MiB 908 to 918:
the client's concurrency times its part size is the window, which the gateway cannot raise.

## MD5

Without TLS, MD5 took 72% of the gateway's CPU time for 16 parallel PUTs of 10 MB. It is serial within a message, but 16 messages fit into the lanes of AVX-512. Debian 12 does not package ISA-L Crypto, which does that.

| MB/s for each message, in CPU time, three runs | |
|---|---|
| OpenSSL 3.0 | 537, 560, 549 |
| `Md5State`, one message | 555, 569, 573 |
| Two lanes | 446, 444, 452 |
| Sixteen lanes | 414, 428, 402 |

A lane is a fifth slower than a thread of its own, so streams share lanes only once a quarter of the cores are hashing. The pool also replaces the start of a thread for each upload.

| Gateway's CPU s/GB for those PUTs, alternating | Before | After |
|---|---|---|
| Eight cores | 2.50 to 2.80 | 1.38 to 1.77 |
| 32 cores, where eight threads rarely share | 2.53 to 2.85 | 2.38 to 2.65 |

The servers took 2.5 to 3.3 s/GB in either case. Processors without AVX-512 keep one message for each thread; eight lanes of AVX2, which has no rotation, were not tried.

## Against MinIO

Six servers, the gateway and `curl` share eight cores with other work, and store on tmpfs. rackfs has TLS between its nodes and three copies; MinIO 2025-01-20 has no TLS and writes 4+2. Objects have 10 MB. Medians and ranges of three alternating runs:

| | 5930b213 | With vector MD5, and the faster TLS cipher | MinIO |
|---|---|---|---|
| 16 PUTs, CPU s/GiB: all; gateway | 10.5; 3.8 | **6.1**; 2.2 | 6.8; 4.4 |
| 16 PUTs, MB/s | 360 (346 to 386) | 629 (569 to 1,055) | 834 (697 to 1,203) |
| 16 GETs, CPU s/GiB: all; gateway | 2.8; 1.2 | **1.9**; 0.8 | 1.9; 1.1 |
| 16 GETs, MB/s | 1,425 (1,195 to 1,471) | 1,706 (1,506 to 3,684) | 3,585 (2,233 to 4,090) |

The CPU times now match. The rates do not, but their ranges overlap, and they need an idle machine. All large transfers of one key share the loop of one client, which is the likely limit when that thread must compete for a core.
