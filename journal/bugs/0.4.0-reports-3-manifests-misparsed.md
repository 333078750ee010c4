# `checksum --check` misparsed manifests, and refused its own (reports-3, user-13)

**Found by** two models that tried the manifests of other tools and of `checksum -r`. Eight forms reported intact files as missing, and after a comment that ended in CR, entries were skipped with exit status 0.

**Cause.** Lines ended only at LF, everything after two separators was the path, a leading `.\` was always dropped, and CRC32C was unknown.

**Fix.** Lines end at NUL, or else at LF, CR or CRLF. Eight digits are a CRC32C, which is verified by reading. Padding, percent escapes, backslashes and the mode flag of shasum are all valid in a name, so the
literal path is tried first and the other meanings only if it is absent.

**Options.** Making SHA-256 the default of `-r` would change the output of existing scripts, and read every file.

**Test.** `manifest_test.cc`, and `test_check_accepts_the_default_manifest` and `test_check_accepts_a_bagit_manifest` in `test_digests.py`.

**Cost.** A few more lookups for a missing file.
