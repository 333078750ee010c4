# An undeleted current directory was listed as empty

**Found.** A model that tested the clients removed and undeleted its current directory. `ls` and `tar` then succeeded without entries.

**Cause.** The node of a removed directory answered `ENOENT` for good, which `readdir` takes for the end.

**Fix.** Such a node asks the masters, and answers `ESTALE` if its directory is back.

**Test.** `test_undeleted_directory_does_not_appear_empty`.

**Limits.** If the same mount has removed the directory, Linux answers without a request, and treats it as removed until it is entered again.
