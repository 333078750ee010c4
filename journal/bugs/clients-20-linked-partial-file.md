# A download truncated a published file through its partial name

**Found.** A model that tested the clients killed a `get` between `link` and `unlink` on a file system without `RENAME_NOREPLACE`, and
interrupted the next one.

**Cause.** The partial name remained as a hard link of the published file, and was reused.

**Fix.** A partial file with several links is removed and created again. A file that is not a partial one is left alone (leads-16).

**Test.** `test_partial_file_that_is_linked_to_another_name_is_not_reused`.
