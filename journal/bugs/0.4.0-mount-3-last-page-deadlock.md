# A fault in the last page got `SIGBUS` after a stop of the mount

**Found by** a model that tested the [fix of mount-3](0.4.0-mount-3-mappings-get-sigbus.md). No release had this regression.

**How it showed.** A process first touched the last page of a mapping while the mount was stopped. After the mount had resumed, the process hung for 20 to 30 s and got `SIGBUS` on a healthy cluster.

**Cause.** The read of that page waited until a probe had verified the current size, and the probes waited for the locked page:

- A lookup that lowers the size waits for the page, so a second probe must verify it. But the kernel serializes the lookups of uncached names, and the first probe blocked all others.
- If a write of the same mount had extended the file, no probe could succeed. Linux 7.3 was seen to raise a size only after the pending reads of pages.

**Fix.** The kernel is made to discard the attributes in the first lookup of a probe after an extension, and in every second one while a read waits. Such a lookup never blocks, and its probe still reads the size.
The read now waits only for a size that is not extended, which is all that keeps zeros from `sendfile`. It has probes of its own, because those of a write can all be blocked.

**Options and wrong guesses.** Caching the name in `open` costs a probe for each opened file. Discarding lookups alone fixed only the first cause, as a stress test with a writer showed.

**Test.** `test_last_pages_are_read_after_a_stop` in `test_mount_sendfile.py` covers the first cause. The second was checked only with that stress test, which is not deterministic and not in the repository.

**Cost.** One notification for each discarded lookup, and up to 16 instead of 8 waiting probes for a file.
