# `put` and `get` lost modes and times

**Found.** A model that tested the clients saw mode 0600 become 0644 after `put FILE` and `get`, and directories and links get the current
time.

**Cause.** Only `put -r` stored modes, and only those other than the default, which `get` then left to the umask. Only regular files had
their times stored.

**Fix.** The mode is always stored. Links keep their times, and directories get theirs after their last entry.

**Test.** `test_modes_and_times_are_preserved`.

**Cost and limits.** One attribute for each file, and one or two more mutations for each directory.
