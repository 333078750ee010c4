# Repeated tree copies, holes and digests

Problem: a repeated `put -r` uploaded each small file, was refused, and then downloaded it for a comparison. It could not delete or exclude. Transfers filled holes,
and `put` stored no digest, so `rclone check` had nothing to compare. The tree copy was part of the command line, and four places defined an unchanged local file.
Only the chosen options were built.

## A plan, then its execution

- **Decide while copying,** as before. It needs no memory for a file, but `put --overwrite` already walked the source three times: for its size, to record the
  destination with a lookup for each file, and to copy. A dry run would need a branch at every change.
- **Compare the listings, and execute the resulting plan.** Chosen. It takes one request for 1,000 entries, and a dry run prints the same plan. Any failed listing
  ends the command before its first change, so an unreadable directory never counts as empty. The cost is about 200 bytes for each planned file, by the size of the
  structures, and that the first byte waits for the listing.

`TreeComparison` walks any two local or stored trees, and `diff` uses it too.

## What `--update` and `--delete` may destroy

`cp`, `rsync` and `rclone` all keep a newer destination under `--update`. Replacing it would lose the local edits of someone who expects that, so `--overwrite` must be added.

- **Delete first** frees quota, but after a rename in the source, a failed copy leaves the destination without the file. Deletions come last.
- **Remove a directory recursively** gives one trash entry, but also takes files that were added after the listing. Each entry is removed on the condition of its id, and a directory only if it is empty.
- Deleting last has a hazard on a file system that ignores case: the copy of `A` finds the equal file `a` and skips it, and `a` is then deleted. With `--delete`,
  a copy therefore accepts no existing file that the listing lacked. This came from reading the design, and was not run on such a file system.

## Holes

- **Skip blocks of zeros.** It needs no metadata, but still reads every byte of a hole, and makes preallocated files sparse.
- **Ask for the holes,** with `SEEK_HOLE` and a lookup of the extents. Chosen. A download above 1 MiB makes one more lookup. An upload keeps holes of at least 1 MiB,
  because each range between two holes costs a commit.

## Digests

- **Hash the source before or beside the upload.** Where change times are unreliable, the digest could describe other bytes than the stored ones.
- **Hash in the pass that verifies the source.** Chosen for uploads in segments. That pass is sequential, and compares every range with what was uploaded.
  It starts after the upload, so their times add up. Other uploads hash the bytes that they send.

[Mirroring](mirroring.md) explains how a digest is bound to the content.

## Local listings

`perf` showed that three quarters of the main thread of `put -r --update` on an unchanged tree were `statx` and `getdents`. The listings that the comparison requests ahead now run on eight threads.
With 200,000 files in memory, on a busy machine and so only as a diagnosis, alternating runs took 0.50, 0.49 and 0.51 s before, 0.39, 0.30 and 0.32 s after, and `rsync -a` 0.97, 0.98 and 0.85 s.
An earlier run with 100,000 files had `rsync` ahead of the old code, 0.41 s against 0.47. One flat directory gains nothing.
