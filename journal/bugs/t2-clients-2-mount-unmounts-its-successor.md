# A terminated mount unmounted its successor

**Found.** A model that tested the clients replaced a busy mount with `fusermount3 -uz` and a new mount, and then ended the old process. Later writes went to the local disk.

**Cause.** libfuse unmounts by path while its connection is alive.

**Fix.** If the path leads to another device, the mount only closes its connection.

**Test.** `test_termination_keeps_a_later_mount_at_the_same_path`.

**Limits.** A mount that another one covers stays in the mount table after its process has ended.
