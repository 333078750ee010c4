# After a dentry eviction, probes waited for the lock of the root (mount-2, N42)

**Found by** a model that tested the mount in outages; N42 was an expected failure.

**How it showed.** After the kernel had evicted the mount's unused dentries, all appends to a log with a reader failed with `ESTALE` in an outage of 4 s. An `fsync` beside a rename in the root stalled for 10 s.

**Cause.** Every probe first had to look up the hidden directory again, behind a lookup or rename that held the root's lock. The mount repeated that lookup only at the next `open`, and at most every 10 s.

**Fix.** A privileged mount keeps an `O_PATH` descriptor of the directory in its detached clone. Any other mount repeats the lookup when the kernel reports the eviction, if a file is open.
A descriptor in the mount itself was rejected: the release of the last file is asynchronous, so an unmount after `close` would fail with `EBUSY`.

**Tests.** `test_append_waits_in_an_outage_after_an_eviction` and `test_fsync_does_not_wait_for_a_rename[evicted]`. The repeated lookup has no test in the repository. With it alone, the original script, which locks the root directly after the eviction, failed in 1 of 3 outages instead of all.

**Without `CAP_SYS_ADMIN`,** a child that shares the descriptor table now makes the clone in a user namespace of its own. That also keeps a covered or lazily unmounted mount of an ordinary user current (N68).
The tests with `unprivileged` in their names show it. They run as root and make the first `open_tree` fail, because only root can open the test machine's `/dev/fuse`.

**Remains.** Where user namespaces are forbidden too, an eviction while the root is already locked can stall an `fsync` (`fsync_without_a_clone_does_not_wait_for_a_rename`).
