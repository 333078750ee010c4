# Buffers on huge pages

## Problem

A 1 MiB frame on 4 KiB pages has 256 segments, and the device takes 254 per request. Pinning the pages for direct I/O was
5% of a profile of one stream. The first pool kept freed `posix_memalign` blocks by size class, 64 MiB at most, and never
returned them.

## Options

1. **The same pool on glibc's huge-page tunable.** It needs an environment variable at process start.
2. **One huge-page slab per size class.** Not built: about 50 classes of at least 2 MiB each.
3. **First fit in 8 MiB mappings with `MADV_HUGEPAGE`** (chosen). A bitmap of 16 KiB units needs no size classes, and the
   last mappings drain first. At most four unused ones stay, and for 10 s at most.

## Results

Commit 308d86d, `bench/tradeoffs.sh designs`, with and without the `madvise` call. The idle machine of `baseline.md`, three
interleaved rounds, 1 GiB on the disk. The CPU time is that of the whole machine.

| | Huge pages, MB/s | CPU s/GiB | 4 KiB pages, MB/s | CPU s/GiB |
|---|---|---|---|---|
| Write, 1 stream | 1,136, 951, 174 | 3.33, 3.12, 3.38 | 912, 771, 743 | 3.48, 3.77, 3.50 |
| Write, 16 streams | 1,196, 1,012, 887 | 4.70, 4.36, 5.07 | 921, 794, 733 | 5.84, 5.88, 5.81 |
| Read, 1 stream | 2,207, 2,022, 1,866 | 1.04, 1.12, 1.29 | 2,740, 2,532, 2,626 | 1.37, 1.19, 1.19 |
| Read, 16 streams | 3,360, 3,145, 3,359 | 1.69, 1.63, 1.73 | 3,346, 2,923, 2,519 | 1.27, 1.58, 1.66 |

Writes gain 21 to 30%, except in one run at 174 MB/s; this disk has such slow periods under every system. **One reading
stream loses 19 to 29%**, which I did not expect. Its window is the same, so the likely cause is that the host serves the
two halves of a split request in parallel; I did not confirm that. Writes are the scarcer resource, so huge pages stay.
A later comparison of the whole product with `baseline`, which has 4 KiB pages, did not show that loss: 2,232, 2,129 and
2,193 MB/s against 1,885, 1,969 and 2,169.

With 1,000 writing and then 1,000 reading clients on six chunkservers, the largest server peaked at 110 and 79 MiB in two runs.

## Unmapping at once

The limit of four unused mappings was a mistake. A commit frees a writer's buffers in a burst, so the pool unmapped and mapped
segments continuously: `init_pages_in_batches` was 29% of all samples of a client that wrote one stream, and most of its
application thread. Mappings now stay until they have been unused for 5 to 10 s, which cannot raise the peak. In the next
profile page clearing was 18% of that thread, or about 4% of the client, all of it the first fill of the window. The change in
throughput was not measured by itself.
