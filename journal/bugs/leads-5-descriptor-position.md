# `append -` did not consume a regular file

**Found.** A model that followed up leads ran `append - <&3` repeatedly on a growing log, and each run stored the log from its start.

**Cause.** A regular source is read with `pread`, and nothing moved the position.

**Fix.** A successful upload seeks to the end of what it has stored.

**Test.** `test_upload_advances_the_position_of_a_regular_file`.
