# `sync` failed for ever after a lost file had moved

**Found by** a model that tested the fixes of `sync`.

**How it showed.** The destination had lost a file, which then moved and grew at the source. Every run failed for it, and postponed the deletions.

**Cause.** The copy was a concatenation of the lost file, which the client refuses.

**Fix.** A run asks the masters whether such a base has a lost range, and then sends the whole file.

**Test.** `test_copy_is_sent_if_the_destination_has_lost_its_base`. **Cost.** One more query for each file that shares the data of another path.
