# Small writes to many open files failed with `EDQUOT`

**Found by** a model that tested the clients and connectors.

**How it showed.** Three mounts wrote 1,000 bytes at a time to 1,500 files. 402 of them failed at under 1% of the quota, and their bytes were discarded.

**Cause.** A run of writes stays open while it gets a write each second, and keeps a chunk of 256 MiB, which is charged to the team.

**Fix.** If more files have runs than there are write-back workers (128), the write-back ends every run. The workers then reuse about one chunk each. With fewer files, runs stay open, so that a slow sequential writer keeps long extents.

**Test.** `test_small_writes_do_not_keep_a_chunk_for_each_file`.

**Cost.** Such files get an extent for about each second of writes.

**Remains.** The allowance is still the team's and the limit each mount's, so about eight mounts with over a hundred such files each can reach it, and so can fewer with bursts of 1 MiB to hundreds of files. The masters do not tell
a client whether a refusal is only due to open chunks, so it cannot wait for those of other clients.
