# `uploads list` omitted the copies that are held for a mirror

**Found by** a model that tested `sync`. 12 MiB were charged, the list was empty, and an assertion of the tests could not fail.

**Cause.** The command kept only the targets that begin with `/`.

**Fix.** For `/` it lists all. `uploads abort -r /` still leaves them, since they end with their run.

**Test.** `test_held_copies_are_listed_as_uploads`.
