# `lost+found` passed the check for an empty source

**Found by** a model that tried the bug reports of other tools, and by one that piloted an archive. `put -r --delete` from a new ext4 file system moved the whole destination to the trash.

**Cause.** The check counted any entry as content, and `sync` had a different rule.

**Fix.** `CheckMassDeletion()` serves `put`, `get` and `sync`. It refuses to displace over half of the files if the source is evidently not theirs: `sync` has recorded another source, or a tree copy finds no file in it.

Refusing every tree copy that deletes half of the files was rejected. It has no record of its source, so it would refuse each rotation of a small directory, and the option that overrides the check would end up in every script.
A wrong source with at least one file therefore still passes `put` and `get`.

**Test.** `test_source_with_only_directories_deletes_nothing`, `MassDeletionTest`.
