# An unmount directly after a truncation failed with `EBUSY`

**Found by** a model that tested [the first fix](unmount-after-close-is-busy.md), which left this case open.

**Cause.** The truncation starts a probe of the size, which holds a descriptor of the mount and can outlast the `close`.

**Fix.** The `close` of a writable descriptor also waits for the probes of its file, for at most 1 s. The probe itself stays, because the placement of writes depends on it.

**Test.** `test_unmount_succeeds_directly_after_a_truncation`, which was an expected failure.

**Cost.** Only a `close` that overlaps such a probe waits.

**After a `stat`.** The first lookup of a subdirectory started a probe too, and another one every 10 s. The reply to that lookup cannot wait, because its caller holds the lock that the probe needs. The probe is now omitted while its directory is cached,
which it always is with a clone. Otherwise the `GETATTR` or `OPENDIR` that follows the lookup waits for it (`test_unmount_succeeds_directly_after_a_lookup`).
