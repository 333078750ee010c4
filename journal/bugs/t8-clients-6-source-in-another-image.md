# A resumed `put` mixed the files of two images

**Found by** a model that tested the clients. It interrupted a `put` from squashfs, and mounted another image whose file had the same size,
inode number and time. The repetition exited 0 with 96 MiB of the first image. The model that fixed it showed the same with ext4 images.

**Cause.** The upload trusted the change time of every file system that was not on a list of unsafe ones. squashfs reports the modification
time instead, and a tool that builds an image can set any change time.

**Fix.** Only ext4, XFS and Btrfs are trusted, and only if the change time has a fraction of a second. Every other source is read twice, and a
resumption compares the stored part with it.

**Test.** `test_resumed_upload_detects_another_image`, on squashfs and ext4.

**Cost and limits.** Sources on NFS, ZFS and overlays, such as a container's root, are now read twice. The time was not measured. Two images of a
trusted type were still confused if their change times were set to the same nonzero nanosecond.

**Failed attempt** for that case. Only the content tells such files apart, so every resumption compared the stored part with the source. That detected the other image, but
resuming the second half of 768 MiB read over 1,190 MiB of the source, and downloaded the first half. That is more than a new upload reads, and `test_interrupted_transfers_resume` failed.
Any comparison must read the whole source.

**Fix** for that case. The staging file records the boot id and the unique mount id of its source. A resumption from another mount removes that record, and compares
the stored part. The same test covers it with `ext4_with_nanoseconds`.
