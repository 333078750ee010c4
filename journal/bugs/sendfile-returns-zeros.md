# `sendfile` returned zeros at the end of a mapped file

**Found.** The model that fixed [the old pages of mapped files](review2-7-mapped-writers.md) followed a growing file with `sendfile` while another process mapped it. In 8 s, it got zeros for 276 of 420 appends of
another mount, 8 of 414 of the same mount, and 15 of 224 of both.

**Cause.** The last cached page has zeros after the end of the file. The kernel takes a larger size from a reply first, and drops the pages afterwards. The extension during a lapse did the same.

**Fix.** The mount records the end of the file in each short read of pages. Replies keep the size there until a probe has dropped the pages, and `stat` waits for that. A short read is repeated
if the kernel can have a newer size. An extension first gives the removal of the last page 150 ms, and the watchdog begins to drop pages one poll before it extends sizes.

**Test.** `test_size_does_not_expose_the_zeros_of_the_last_page`. The same load gave no zeros in 436 appends of another mount and 339 of the same one, but 2 in 328 of both. The order during a lapse has no test.

**Cost.** One more probe when a file with a cached last page grows.

**Two appenders.** A page can hold more than the size that the mount knows. The kernel clears that part when it takes a size, so the mount now records the lower of the two ends. With both mounts appending, that gave zeros for 1
of 3,420 appends instead of 10 of 3,773, and with another mount alone for none of 2,857. Only this load shows it.

**What remains.** The cause of that one was not established. The kernel takes a reference to the page before it reads the size, so no order of the mount's messages protects a thread that is delayed in between.
During a lapse, the page can stay behind one that is being read, or be read again before the delegation has returned. Failing that read gives `SIGBUS`, and without the extension there is a false end of file.
**Later.** Release 0.4.0 [cached no pages by default](../mount-page-cache.md#no-page-cache-by-default), which [was withdrawn](0.4.0-mount-3-mappings-get-sigbus.md).
