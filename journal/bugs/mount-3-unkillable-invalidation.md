# A signal during an invalidation left an unkillable mount

**Found.** A model that tested the mount signalled a mount while a mapped file grew. About one signal in ten left a process that did not
end.

**Cause.** `FUSE_NOTIFY_INVAL_INODE` waits uninterruptibly for a page that is being read. Its thread held the FUSE device, so the kernel
never aborted that read.

**Fix.** `KernelPages` drops pages by opening the hidden name of the node without `FOPEN_KEEP_CACHE`, on a probe thread, which does not hold
the device. The notification now invalidates only attributes.

**Test.** `test_killed_mount_exits_while_it_waits_for_a_page`. `termination_with_mapping_hangs.py` passes 40 of 40 attempts with each
signal.

**Cost and limits.** A recall of a mapped file needs a probe, and so the original mount point.

**Failed attempts.** A variant of the test with `SIGTERM` passed on the old binary, because that had already received the read, and was
removed.
