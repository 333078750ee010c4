# An append was acknowledged on replica files that had been moved away

**Found by** a model that ran the known bugs on real processes.

**How it showed.** Two open replica files were moved out of their directories. The append succeeded, and its bytes were in one rack.

**Cause.** After a sync, the chunkserver read only the link count, which a rename or a second link keeps above zero.

**Fix.** After a sync, the name under which the file was opened must still refer to its inode. The simulated disk has the same rule. It also applies to the log segments of the masters.

**Options.** No file is synced after rackfs has renamed it, so the name need not be tracked.

**Test.** `LinuxDiskTest.SyncFailsWhileThePathDoesNotNameTheFile`.

**Cost.** The `statx` after each sync now looks up a cached name. The effect on speed was not measured.
