# A `--no-purge` client with over 1,024 open files filled the trash

**Found by** a model that tested the fixes of the mount (`no_purge_mount_copies_files_that_it_writes.py`). The fix of N8 had introduced it at level 5; no release has it.

**How it showed.** One mount extended 1,100 new files in turn. Nearly every commit put a copy into the trash, and writes failed at 41% of the quota.

**Cause.** A session remembered its last 1,024 changed files, and took a forgotten one for the write of another client. A cyclic order misses every time.

**Fix.** The older half is forgotten only once it has expired, or at 131,072 files. The test runs when the count is a power of two, so its amortized cost is constant.

**Cost.** Up to 4 MiB of the team's metadata share for a session that changes that many files in a minute.

**Test.** `Level5KeyRestrictionsTest.ExtendsThousandsOfFilesInTurnWithoutCopies`.
