# A plain `undelete` consumed the record of a rename

**Found by** a model that tested the clients.

**How it showed.** After a `--no-purge` key had renamed a directory, `undelete DIRECTORY` exited with 0 and an empty directory. The recovery then left all files at the key's path, and exited with 0 too.

**Cause.** The masters restored the record like any trash entry.

**Fix.** An undeletion by path prefers a deleted entry, and that of a record is refused with an explanation.

**Test.** `test_plain_undeletion_keeps_the_records_of_a_directory`. **Cost.** An undeletion by path examines up to 10,000 records.
