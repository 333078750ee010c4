# A recovery kept the attributes and storage classes that a key had given to directories

**Found by** a model that tested the recovery from a `--no-purge` key.

**How it showed.** `undelete -r --oldest` exited with 0, and the directory still had the attacker's attributes, which include its mode and owner.

**Cause.** Only files were copied to the trash before a change.

**Fix.** From level 5 on, such a change leaves an empty directory with the earlier properties in the trash, as a rename does. The recovery applies the first record since its time, and leaves one itself, so that
another time can be tried. The `mirror.*` attributes are neither recorded nor restored, because every run of `sync` changes them.

**Test.** `test_properties_of_a_directory_are_restored`.

**Cost.** One trash entry for each such change, and the recovery keeps the entries below that directory in memory. It also reverts what the owner has set after the key's change, which remains in its record.

**Still open.** A directory has no creation time, so one in which nothing is unchanged cannot be told from a new one, whose rename must stay (`test_recovery_undoes_the_rename_of_a_rewritten_directory`).
A deleted directory adds its attributes to those of a new one at its path, because a replacement would make each repetition remove what the owner has set since.
