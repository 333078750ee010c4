# Small writes to many open files failed with `EDQUOT`

**Found by** a model that tested the clients and connectors.

**How it showed.** Three mounts wrote 1,000 bytes at a time to 1,500 files. 402 of them failed at under 1% of the quota, and their bytes were discarded.

**Cause.** A run of writes stays open while it gets a write each second, and keeps a chunk of 256 MiB, which is charged to the team.

**Fix.** If more files have runs than there are write-back workers (128), the write-back ends every run. The workers then reuse about one chunk each. With fewer files, runs stay open, so that a slow sequential writer keeps long extents.

**Test.** `test_small_writes_do_not_keep_a_chunk_for_each_file`.

**Cost.** Such files get an extent for about each second of writes.

## Several mounts of a team

The allowance is the team's and that limit each mount's, so about eight mounts with over a hundred such files each kept all chunks, and another writer got `EDQUOT` at its timeout.
A mount that keeps its chunks allocates none, so no refusal reached it.

**Fix.** While it writes several files, a mount asks the leader every 5 s whether the team gets only one chunk at a time, which begins at a quarter of its limit. It then ends every run for 10 minutes.
The write-back visits the files in 50 groups, spread over the second, because files that are committed together each need a chunk.

**Not chosen.** A lower limit for each mount only moves the number of mounts, and fragments the files of teams that have chunks to spare.

**Test.** `test_mounts_of_a_team_share_its_open_chunks`, which got `EDQUOT` before.

**Cost.** One query every 5 s, and 50 wakeups a second. The other writer can wait for about 25 s, until the pool has released the chunks. Masters of 0.4.0 report no shortage, and writers of the library keep their chunks.
