# An unmount directly after a truncation failed with `EBUSY`

**Found by** a model that tested [the first fix](unmount-after-close-is-busy.md), which left this case open.

**Cause.** The truncation starts a probe of the size, which holds a descriptor of the mount and can outlast the `close`.

**Fix.** The `close` of a writable descriptor also waits for the probes of its file, for at most 1 s. The probe itself stays, because the placement of writes depends on it.

**Test.** `test_unmount_succeeds_directly_after_a_truncation`, which was an expected failure.

**Cost.** Only a `close` that overlaps such a probe waits.

**Remains.** The first `stat` of a subdirectory also starts a probe, and no `close` follows. Its reply cannot wait, because the caller holds the lock that the probe needs (`unmount_succeeds_directly_after_a_stat`).
