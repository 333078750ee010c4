# A repeated `put -r --update` stored a nested tree

**Found by** a model that followed the manual as an operator. The second `put -r --update --delete masters/ /video/masters` wrote `/video/masters/masters`, and left the first tree stale.

**Cause.** As with `cp`, the meaning of the destination depends on whether it exists, which the first run changes.

**Fix.** With `--update` or `--delete`, `put` and `get` refuse a destination that is absent or has the name of the source, unless the source ends in `/.` or the destination in `/`.

**Options.** Adopting the trailing slash of rsync would silently change where existing scripts write and delete.

**Test.** `tests/cluster/transfer/test_concurrent_writes.py`: `test_update_refuses_a_destination_that_a_repetition_would_change`.

**Cost.** Such commands need one of the two suffixes.
