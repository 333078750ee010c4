# Tree snapshots and recursive deletes without stalls

Problem: copying an inode costs about 1.4 µs, so a snapshot of a million files in one command would stop
the log for 1.4 s. It must still be as of one instant, and namespace operations must stay linearizable.

## Options (only the last was built)

- **A persistent tree with shared directories.** O(1), but a shared file has no id of its own and no single
  parent. Access by file id, and the access check behind it, need both.
- **Copy in the background and publish on completion.** Not linearizable: a client can write to the source,
  then see that the destination is missing, and later find a snapshot without its write. The result of the
  mutation would also have to be awaited outside the session table.
- **Publish at once and read through to the source.** Nothing waits, but queries cannot allocate inodes, so
  entries that are not copied yet would need a second kind of file id.
- **Publish at once, copy before write, refuse what is incomplete.** Chosen. The cost is that requests inside
  a new large snapshot are retried until the copy reaches them. Nothing else waits.

A first draft kept, for each incomplete directory, the set of names that writes had already handled, which
has no bound. Each inode now has a link sequence instead: an entry needs copying if it was linked before the
snapshot and the destination lacks its name.

## Measured (`metadata_benchmark`, shared machine, so maxima include preemption)

A snapshot of a million entries takes 977 commands: mean 1.4 ms, p99 2.4 ms, maximum 2.7 ms. With a load
average near 90 on 32 cores the same run had mean 3.0 ms and maximum 23 ms.

I guessed that releasing an extent costs about as much as freeing an inode. With a budget of 1,024 of each,
purge commands that removed the last reference of their chunks took 6.8 ms (maximum 12 ms), because removing
a chunk updates three disk inventories and schedules three deletions. With a budget of 512 and an extra
charge per removed chunk they take 0.7 to 1.3 ms, with p99 3 to 9 ms depending on machine load.

## A failure: high-water marks for path limits

To check depth and path length on rename without a walk, directories first kept high-water marks. The eight
seeds of the model test passed; seed 32 of a longer run was refused a snapshot for its depth. The model had no
depth limit, so that alone proved nothing, but it exposed a real defect: a directory that is snapshotted into
itself daily gains a level each time even if the snapshots are removed, and within 128 days can never be
copied again. `PathBoundIndex` now keeps exact maxima, the model has the depth limit, and 160 seeds pass.
