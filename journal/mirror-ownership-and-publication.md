# Which files a mirror owns, and when it publishes

Problem: testers lost files to `sync` in two ways. It took what users had moved or undeleted for its own copies, and a failover during a run found a mixture of instants.
Only the chosen options were built, and no time was measured.

## Ownership

The mirror must tell its own renames and publications from a user's, also after it was killed.

| Option | Assessment |
|---|---|
| The checksum of the whole path in each origin | Misses a directory that leaves and returns, and an undeletion. A directory rename must update every file |
| The masters invalidate the origin | Needs a feature level, and a descent into each moved directory |
| The file's link sequence in its origin | Known only after the publication, so a second mutation for each file |
| Every link after the last success is foreign | The renames of a killed run become conflicts |
| **That, except for new files and recorded renames** | Chosen |

A file whose content is newer than `settled_version` and whose origin matches was published by an unfinished run. A rename is recorded in the origin before it is sent, with a checksum of `settled_version`, so the next success
invalidates all records at once. That checksum is in the unused half of a field, so release 0.4.0 still reads the origins. It does not read the longer `mirror.state`, and lists both trees.
Putting the new fields into a second attribute would avoid that, but a killed run of 0.4.0 would then leave a mixed tree that is marked complete.

## One instant at the second site

| Option | Assessment |
|---|---|
| A snapshot of the destination before each run | Work and quota for the whole tree each minute, and a team's directory has no place for it |
| One atomic command for all changes | Unbounded work on the masters |
| Undo from the trash | Appends, renames and attributes leave nothing there |
| Only staging, and a mark during the publication | A kill in that step leaves no instant |
| **Staging, a journal and `finish-sync`** | Chosen |

The journal has the source's entries at the changed paths, not a list of operations. Finishing is then the ordinary plan against the present destination, so it needs no record of progress and checks for conflicts.
A new plan alone would not find a base that the interrupted run has moved to the trash, as in a swap of two files, so the journal also has the bases.

A later `sync` does not apply the journal first, because the user may have interrupted the run for its deletions. It keeps the journal until its own publication begins.
