# `put` and `get` lost modes and times

**Found.** A model that tested the clients saw mode 0600 become 0644 after `put FILE` and `get`, and directories and links get the current
time.

**Cause.** Only `put -r` stored modes, and only those other than the default, which `get` then left to the umask. Only regular files had
their times stored.

**Fix.** The mode is always stored. Links keep their times, and directories get theirs after their last entry.

**Test.** `test_modes_and_times_are_preserved`.

**Cost and limits.** One attribute for each file, and one or two more mutations for each directory.

A reviewing model then found that `get -r` failed in an existing directory of another user, whose mode it now tried to set. A refusal to
set a mode is no longer an error (`test_tree_is_copied_into_a_directory_of_another_user`).
