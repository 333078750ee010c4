# A repeated nonblocking read through overlayfs failed

**Found by** a model that tested the clients. The second `pread` at one offset of an `O_NONBLOCK` descriptor failed with `EINVAL`. Release 0.2.0 was not affected.

**Cause.** The descriptor has the overlay's device, so `GetTransferCall` took the call for one on another file, and the request for one of io_uring that had not advanced the position.

**Fix.** If the thread has no descriptor of the file itself, a read or write of an overlay's descriptor counts as the sender. `fdinfo` and `mountinfo` give the type of the file system.

**Not built.** `statfs` can send a request to this mount. Accepting an overlay's descriptor in every thread would weaken the io_uring check for programs in containers.
The repetition can therefore still be refused if the thread also has the file open directly, with its position at that offset.

**Test.** `test_overlay_repeats_a_nonblocking_read`.

**Cost.** Such a read inspects `mountinfo` instead of the mappings.
