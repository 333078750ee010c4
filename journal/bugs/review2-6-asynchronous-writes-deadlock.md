# Asynchronous overwrites beside a mapping deadlocked the mount

**Found.** A model that reviewed the fixes of the mount kept 32 overwrites in flight on a mapped file to which another mount appended.
Release 0.2.0 deadlocks too.

**Cause.** Twelve writes held the kernel's background slots and waited for a size probe. Its lookup changed the size and waited for a page,
whose read-ahead needed a slot.

**Fix.** A write inside the file does not wait for the size, and any other waits at most 10 s.

**Test.** `test_asynchronous_overwrites_beside_mappings_and_appends`.

**Failed attempts.** The fix of the parallel executions had bounded only the wait for pages in this cycle. The first test stopped after 15
batches and passed without the fix; it now runs until 50 appends have completed. With a limit of 1 s, `FIONREAD` missed an append once in
six test runs at a load average of 170; that limit was suspected and raised, but the cause was the cycle of two mapped writers.
