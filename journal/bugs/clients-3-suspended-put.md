# A suspended `put` replaced its repetition

**Found.** A model that tested the clients suspended a `put --overwrite` of 4 MiB, rewrote the source, repeated the command and resumed the
first one, which exited 0 with the old content.

**Cause.** Only resumable uploads were fenced. The others checked their source, waited for durability and then published without a
condition.

**Fix.** An overwriting upload looks its target up first, and publishes with that `expected_file_id`. So does a symbolic link in `put -r`.

**First version.** It exempted pipes and links, because a refused pipe has lost its input. That let a delayed command replace an
acknowledged file, whereas the refused input was never acknowledged. Reporting success and ordering the upload before the other change was
rejected: that is linearizable only if the other change was an overwrite too.

**Test.** `UploadPublicationTest.DelayedUploadDoesNotReplaceANewerFile`, `test_delayed_upload_from_a_pipe_keeps_a_newer_file` and
`test_delayed_upload_of_a_link_keeps_a_newer_file`.

**Cost.** One more query for each overwrite. Of two overlapping overwrites, the one that ends later fails with "nothing was stored".
