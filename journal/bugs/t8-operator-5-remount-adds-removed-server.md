# A remount returned a removed server to service

**Found by** a model that tested the operator's tools (`removed_server_returns_after_remount.py`).

**How it showed.** A removed chunkserver still ran. After a copy of its disk was mounted at the same path, it received new replicas.

**Cause.** The leader [recognizes a removed process](removed-running-server-returns.md) by its boot id, which a remount replaces.

**Fix.** A remount keeps the upper 32 bits of the boot id, and the leader compares only those with a removed server's. No format changes. The
leader and the chunkserver both need this release.

**Cost.** One in 2^32 restarts of a removed server does not add it again.

**Test.** `test_removed_server_stays_unregistered_after_a_remount` failed before the fix.
