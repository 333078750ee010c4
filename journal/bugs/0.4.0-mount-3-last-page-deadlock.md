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

## The same deadlock with the first probe of a file

**Found by** `test_new_private_mapping_is_current`, which got `SIGBUS` once under ThreadSanitizer on an overloaded machine. No release had it.

**How it showed.** A loop rewrote, mapped and read small files while the masters or the mount were paused for up to 1.5 s. Four of 791 files waited 10 or 20 s for their page, and two of those faults failed.
The kernel stacks showed a probe in `fuse_iget`, waiting for the page, and all 16 other probes behind it.

**Cause.** The fix above discarded only the first lookup after an extension had ended. The very first lookup of a file was still applied if it came before or during an extension.

**Fix.** The first lookup of each node is always discarded. The same loop, at the same time, then had no wait in 1,127 files. A name that the kernel evicts during the extension can still block in this way; that was not reproduced.

**Wrong guess.** The first two slow faults ended at the same time in two processes, which looked like a stall of the machine.

**Test.** `KernelSizesTest.KernelDiscardsTheAttributesOfTheFirstLookupOfAProbe`.

In the same run, `test_last_page_is_not_read_under_an_extended_size` never saw its program wait. The probable cause is the fixture: `pause_nodes` returned before the chunkservers had stopped. It now waits for that, as `pause_process` did.
