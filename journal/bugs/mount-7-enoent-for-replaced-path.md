# A path that always existed gave `ENOENT`

**Found.** A model that tested the mount called `chmod`, `utime` and `truncate` on a path that another process replaced. One that checked
client histories saw the same for `open` beside purges (history-1).

**Cause.** The request named the file of the kernel's lookup, which was in the trash or gone by then.

**Fix.** Attributes can change in the trash, as if the call had come first. A node whose file is gone gives `ESTALE`, so the kernel looks up
the path again. `open` with `O_CREAT` creates again if the existing file vanishes, and `mkdir` ignores that its directory is already
removed.

**Test.** `test_attributes_of_a_replaced_file_can_change` and `test_node_of_a_purged_file_is_stale`.

**Cost and limits.** The kernel repeats a call once, so two purges within one call give `ESTALE`.
