# A shorter `trash.lifetime` in the files purged the present trash

**Found by** a model that tested the product as a user.

**How it showed.** After a restart with a shorter lifetime, such as `3m` for `3d`, every older trash entry was purged. `settings set` asks for `--force` in that case.

**Cause.** Each maintenance command applied the leader's lifetime to all entries, and the state did not know the previous one.

**Fix.** From level 5 on, the state records the lifetime of the leader's file. When that decreases, the present entries keep the previous one.

**Test.** `TrashLifetimeTest.ShorterLifetimeInTheFilesKeepsThePresentTrash`.

**Cost.** One log entry after the first deletion of a cluster, and one for each change. A change within 200 ms of that first deletion is not noticed.
