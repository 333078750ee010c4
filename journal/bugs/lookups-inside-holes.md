# `fsck` and `checksum` took time in proportion to a hole

**Found by** a model that tested the core. For a file of one byte that was extended to 1 PiB, neither command had ended after 15 s, at 4,900 queries a second.
One team could thus stall a check of the whole cluster.

**Cause.** A lookup covered at most 4 GiB, so that its tokens do not expire before they are used. That also applied to holes, which have no tokens.

**Fix.** A lookup that follows a hole asks for the whole remaining range, and the cache keeps its extents up to 4 GiB of stored bytes.
Without that second part, `fsck --deep` could have reported expired tokens behind a hole as problems.

**Cost.** Such a lookup can return up to one page of extents that are discarded.

**Test.** `VerificationSkipsALongHoleAndChecksTheDataAfterIt`.
