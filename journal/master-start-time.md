# Starting a full-size master

**Problem.** A master must serve within 30 s of its start with 150 million chunks. At a tenth of that size
(`run_scale.py DIR --files-per-team 334 one_master`) it took 15.5 and 10.5 s. Local figures below come from a
32-vCPU machine that ran other work, at a load average of 50 to 100.

**Profile.** Three quarters of the loader's time was `ChunkTable::IndexReplicas`. Slots arrive in order, so each
insertion appends to a B-tree, but to one of 12,000, whose last leaves do not fit in the cache. The first guess had been
the directory index, because loading 10 million files alone took 24 s; it was 5% of the profile.

| Option | Result |
|---|---|
| Each thread scans all records for its own disks | Not built: 32 scans of 4.8 GB |
| Store the index in the snapshot | Not built: 1.8 GB more in each snapshot, and derived data to validate |
| Partition batches of a million slots by disk, then fill 32 partitions in parallel; validate the namespace and the references meanwhile | **Chosen.** See below |
| The same with transparent huge pages for glibc's heap | 3.3 s against 3.4 s, one run each: no gain |

Old and new alternately, at 15 million chunks, while the load average moved between 100 and 190: 52.4 and 48.9 s, 20.7 and
4.2 s, 7.7 and 3.0 s. At full size with three masters (load average 49), the group served after 23.7 s.

**What remains** is one thread that parses the file and allocates 10 million inodes and segments, and the replay of the
log, which may reach an eighth of the snapshot's size.

**Scans.** After a mass restart every disk is suspect until it is reconciled, and the redundancy tracker walked the replicas
of each one, only to walk them again when it became healthy. That took 17% of the leader's loop long after the
reconciliation had ended, 10% in cache misses on chunk records. Such walks now pause 5 ms between slices instead of 0.5 ms,
and walks and listings prefetch the records of a slice. The two changes were not measured separately.

**On an idle machine** five masters served after 58.1, 29.2 and 25.6 s. The slow run was the first on a new virtual machine,
where first-touch page faults are likely to cost more; that was not confirmed.

## Huge pages

The load touches all of the state for the first time, and requests then access it at random. This machine grants transparent
huge pages only on request, and the earlier trial had used glibc's heap.

| Option | Result |
|---|---|
| jemalloc's `thp:always` | Not built: it applies to the whole executable, and an idle chunkserver must stay below 24 MiB |
| An allocator of huge pages for each table | Not built: most of the memory is in B-tree nodes and vectors |
| Extent hooks that advise regions of 16 MiB or more, in masters only | **Chosen** |

One master with 15 million chunks, alternately, on the shared machine: 2.83, 3.23 and 3.04 s with huge pages disabled by
`prctl`, and 2.22, 2.45 and 1.91 s with them. The resident size grew from 1.48 GB to between 1.65 and 1.69 GB. The effect on
requests was not measured alone.

Of such a start, 1.2 s is the one thread that parses the file, and 0.6 s the parallel indexing and validation. Parsing records
in parallel was not built. Neither was a shorter log: an eighth of the full-size snapshot is about ten million commits, whose
replay would take about 30 s more (extrapolated from 3 µs each).
