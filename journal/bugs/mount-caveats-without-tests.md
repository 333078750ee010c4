# Three limits of the mount that only its manual named (open)

**Found.** A model that compared the manual with the promises of 0.2.0 found three sentences that narrowed one without a known issue, and reproduced each.
No further fix was tried.

| Limit | How it showed | Cause | Expected failure |
|---|---|---|---|
| `RWF_NOAPPEND` without ptrace permission | 126 of 200 writes at the size that `fstat` had just reported missed their offset, beside another client's appends | [The request](mount-6-noappend-is-appended.md) equals that of an append | `write_without_append_at_an_old_size_uses_its_offset` |
| The mount and its watchdog are both frozen | `sendfile` returned the end of the file after an acknowledged append | [No process](K9-false-end-of-lapsed-mount.md) can correct the kernel's size | `mount_with_a_frozen_watchdog_gives_no_false_end` |
| A call waits behind others during an outage | It failed after 5.9 s with `--timeout=3s` | [Its own timeout](mount-13-queues-ignore-timeout.md) starts when it leaves the queue | `queued_call_fails_after_one_timeout` |
