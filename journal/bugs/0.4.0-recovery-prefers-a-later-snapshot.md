# A recovery replaced the owner's file with that of a later snapshot

**Found by** a model that tested the second batch of fixes.

**How it showed.** A `--no-purge` key made a snapshot, and the owner overwrote a file in it. The recovery restored the snapshot's version, with exit status 0. A snapshot by the owner had the same effect.

**Cause.** The files of a snapshot have the change times of their sources, and so counted as originals. The client recognized them only after a newer version at the same path.

**Fix.** Each directory of a snapshot records when that was taken, and no entry of it is an original for an earlier time. The files of a key's snapshot count as changed by that key. The client's guess is gone.

**Test.** `test_later_snapshot_does_not_replace_what_the_owner_has_written_to_it` and `test_earlier_snapshot_of_the_key_is_an_original`.

**Rejected.** New change times for the copies: the age of cold files depends on them. Ordering by link sequences: nothing maps the recovery time to one.

**Cost.** Eight bytes for each directory.
