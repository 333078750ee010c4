# Recovering a tree from a `--no-purge` key

## Problem

`undelete -r --oldest` restored the oldest whole trash entry of each path. Testers showed that this loses the owner's later files and rotated directories, and that a repetition restores garbage
([the bug](bugs/0.4.0-keys-1-recovery-drops-later-files.md)). The trash lacked four facts, which feature level 5 records.

| Fact | Where | Answers |
|---|---|---|
| The change time before a deletion | The trash entry | Did this version exist at the recovery time? |
| The rename of a directory by such a key | An empty trash entry with the new path | Where was the file then? |
| Whether such a key made the last change of a file | A spare bit of the inode | Is a later file the owner's? |
| The time to which a recovery restored a file | The rare fields of the inode | Is this path done? |

## Design

The client lists the selected trash entries with their content, and the live tree. It follows each unchanged file back through the renames, and then selects one version for each path, in this order: an already
recovered one, the oldest original, the newest of an unrestricted key, the oldest of a `--no-purge` key. Sequence numbers decide oldest and newest. The recovery time is compared only with
change times, which are upper bounds, so a fast clock can demote an original to the last class but cannot promote garbage.

It moves the unselected live files to the trash, on condition of their id and version, and then takes the selected files out of the trash one by one, originals first. No step changes the selection, so it can be interrupted and repeated.

## Options

These were rejected on paper; only the design above was built.

- **Copy files out of the trash.** It needs no new state, and is repeatable. But the copies count against the quota, so a team above two thirds of it could not recover from a complete overwrite.
- **A snapshot in the trash for each renamed directory.** It needs no replay, but charges each nightly rotation the size of all its generations.
- **Refuse such a key the rename of a directory.** That breaks rotations and mirrors.
- **Select the lowest version.** A key can rename or snapshot an older file over another one.
- **Record who deleted a file** instead of who wrote it. Then a key's deleted garbage displaces a file that the owner stores at that path later.

## Cost

The recovery takes one mutation for each file instead of one for each trash entry, and lists the whole live tree. The rare fields of an inode grow from 40 to 48 bytes, and a trash entry or staging file by 48.

Two later additions record [the earlier paths of a restored file](bugs/later-recovery-repeats-no-rename.md) and [the earlier properties of a directory](bugs/recovery-keeps-directory-properties.md).
A directory of which no file and no entry is unchanged since the recovery time cannot be told from a new one, and keeps the name that the key gave it.
