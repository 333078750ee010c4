# `get` destroyed a store through a mapping on tmpfs

**Found by** a model that tested tree copies.

**How it showed.** `get -r --overwrite --delete` deleted a file that another process had written since the listing, and exited with 0.

**Cause.** tmpfs never cleans a page, so a store through a mapping changes no time.

**Fix.** On tmpfs, the expected state of a file includes a CRC32C from before the first transfer.

**Test.** `test_download_notices_a_mapped_store_on_tmpfs`.

**Cost.** Each replaced or deleted file on tmpfs is read up to four times, without its holes.

**No fix.** Without `RENAME_NOREPLACE` and hard links, Linux has no call that gives a file a name only if that is free. An empty file from `O_EXCL` would reserve the name, but whoever opens it loses its writes to the rename all the same.
`test_download_without_links_keeps_a_file_that_appears_last` shows that.
