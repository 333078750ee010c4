# `close` returned before earlier asynchronous writes were stored

**Found.** It was known from a review. A model that tested the mount reproduced it by killing the mount after eight asynchronous writes and
their `close` had succeeded.

**Cause.** The writes waited for the descriptor's ordering mutex, and the flush went directly to the write queue.

**Fix.** `FLUSH` and `FSYNC` take the ordering mutex too. The kernel can also send a write after the flush, from an io_uring worker or its
background queue. After a flush, a possibly asynchronous write is therefore stored before its reply unless its caller still has a descriptor
of the file.

**Test.** `test_close_stores_earlier_asynchronous_writes`, and `close_overtakes_asynchronous_write.py`. The write after the flush has no
test.

**Cost and limits.** If the mount cannot see a caller in `/proc`, its writes with `O_DIRECT`, `O_NONBLOCK` or io_uring are synchronous after
the first `close` of a duplicate.
