# `put -r` skipped a changed file that ends with its own CRC32C

**Found.** A model that followed up leads changed such a file. `put -r` and `checksum` both called it identical.

**Cause.** All files of one size with such a trailer have the same CRC32C.

**Fix.** Both commands also compare the checksum without the last four bytes. `-r` trusts checksums only if the modification times are equal
too, and otherwise compares the bytes.

**Test.** `test_changed_file_with_its_own_checksum_is_not_skipped`.

**Cost and limits.** `-r` reads an existing stored file whose time differs. `checksum` transfers nothing, so it still misses a change inside
a block in the middle of a file that contains its own CRC32C.
