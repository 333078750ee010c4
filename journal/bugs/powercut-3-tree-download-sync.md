# `get -r` reported files that a power cut then lost

**Found.** A model that tested power cuts cut the power of the client after `get -r`. A skipped file was empty, and a directory had its
temporary mode.

**Cause.** A skipped file was compared in the page cache and never synced, and the mode of a directory was set after its sync.

**Fix.** Skipped files are synced, and the mode and time are set before the sync.

**Test.** `test_skipped_file_and_directory_mode_survive_a_local_power_cut`.
