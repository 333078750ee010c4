# `tar --sparse` archived zeros for a file with buffered writes

**Found.** A model that tested the clients ran `tar -S` on a mount with `--metadata-cache`, and saw the same attributes in 41 of 4,155 calls of `stat` without it.

**Cause.** The mount replaced the size of a query by one that includes its buffered writes, but kept the block count. `tar` takes a file with a size and no blocks for one hole.

**Fix.** The block count follows the size in the reply.

**Test.** `test_cached_attributes_count_the_blocks_of_buffered_writes`.
