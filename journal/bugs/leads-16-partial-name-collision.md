# `get -r` lost a file with the name of a partial file

**Found.** A model that followed up leads stored an interrupted download directory, and retrieved it. The download of `data` reused the
retrieved `.data.HASH.rackfs-partial`.

**Cause.** A download takes any file with that name for its own.

**Fix.** `get -r` retrieves such names last, one at a time and shortest first.

**Test.** `test_stored_file_with_the_name_of_a_partial_file_is_retrieved`.

**Cost and limits.** A later download of `data` into the same directory still takes that file. The manual reserves the name.
