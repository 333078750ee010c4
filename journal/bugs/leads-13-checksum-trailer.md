# `put -r` skipped a changed file that ends with its own CRC32C

**Found.** A model that followed up leads changed such a file. `put -r` and `checksum` both called it identical.

**Cause.** All files of one size with such a trailer have the same CRC32C.

**First version.** It also compared the checksum without the last four bytes, and the bytes if the modification times differed. That missed
a change of an inner block with its own CRC32C, as database pages have. No choice of ranges covers all such blocks.

**Fix.** `checksum PATH LOCAL` and `-r` compare the bytes.

The second pass over a `tmpfs` source had the same mistake. It now compares a 64-bit hash of each buffer that it has uploaded, and reads
the ranges that it has resumed back from the staging file.

**Test.** `test_changed_file_with_its_own_checksum_is_not_skipped` and `SourceVerificationTest`.

**Cost.** `checksum PATH LOCAL` transfers the file, and `-r` every existing file of equal size. So continuing a tree copy reads what was
already copied. The time was not measured.
