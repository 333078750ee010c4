# A continued tree copy did not set the time of its root

**Found by** a model that tested the clients (`continued_tree_loses_time_of_root.py`).

**Cause.** Only a new root got the source's modification time, at the end of the copy. For a continuation, the root is not new.

**Fix.** The root always gets the time, as with `cp -a SOURCE/.`. An existing root still keeps its mode, so a read-only root stays writable for its
owner after a continued `get -r`.

**Test.** `test_existing_root_gets_the_time_and_keeps_its_mode`.
