# `sync` sends every snapshot inside its tree again (open)

**Found by** a model that followed the manual as a user (user-5).

**How it showed.** Each nightly read-only snapshot crossed the link and filled the disks of the second site again, until the quota stopped the mirror.

**Cause.** Only displaced files of the destination served as bases, and an incremental run does not know the unchanged ones.

**Attempt** (304bd224). A new file shares the data of an unchanged one with its version. A run whose new files have older content, of at least 1 MiB and 16 KiB for each file of the tree, starts over with a full listing to find those.

**Cost.** That listing, also after a large file was moved into the tree from outside.

**Regression.** A model that tested this fix found that the copy failed for ever if the destination had lost the shared file. The shared data now goes through the staging file, whose lost ranges the source supplies
(`test_copy_is_sent_if_the_destination_has_lost_its_base`). Damage that the destination has not noticed yet is shared, as it is by a snapshot.

**Undone.** That last case was a new wrong answer: `sync` exited with 0 and left a new file unreadable, although its source was intact. The attempt had also gained only bandwidth and disk space. The copy is writable, so the quota
still counted it in full, and `mirror_copies_every_snapshot_in_full` still failed. `test_copy_of_a_snapshot_shares_no_unnoticed_damage` keeps that case.

The undoing dropped one line too many, so that a killed run sent a rotated file from its start. A model that tested it found that; see `test_killed_run_resumes_a_rotated_file`.
