# A tree copy mixed in the files of a temporary replacement (N18)

**Found by** a model that tested the clients; see [the first fix](t9-clients-4-tree-download-mixes-two-trees.md). Two directories were exchanged during a copy, and exchanged back before its end.

**Cause.** Files were opened by their full paths, and the directories were checked only at the end.

**Fix.** `get -r` names each file relative to the id of the directory in which it was listed. `put -r` opens the parent, compares it with the listed one, and opens the file relative to it.

**Options.** The earlier attempt used the ids of files, which an ordinary overwrite changes. Those of directories have no such problem.

**Test.** `test_copy_does_not_mix_in_a_temporary_replacement` in `test_tree_interference.py`.

**Cost.** Three system calls for each uploaded file.
