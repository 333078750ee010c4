# `sync` appended to a file whose data another copy was about to share

**Found by** a model that tested the code that deletes. After a snapshot and an append at the source, the publication failed in its middle without any fault, and the run started over.
If the first site was lost then, `finish-sync` failed for ever with `file id has changed`.

**Cause.** The copy of the snapshot needs the examined version of its base, and the append to that base ran concurrently. The append to a moved file, which a full quota can force, had the same flaw.

**Fix.** A publication first makes all other changes of files, and then those that may append. A kill in between leaves no copy that still needs an old version.

**Test.** `test_snapshots_share_the_data_of_files_that_have_grown_since`.

**Cost.** One more round trip in a run with both kinds of change.
