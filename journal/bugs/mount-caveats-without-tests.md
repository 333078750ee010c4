# Three limits of the mount that only its manual named (open)

**Found.** A model that compared the manual with the promises of 0.2.0 found three sentences that narrowed one without a known issue, and reproduced each.

| Limit | How it showed | Cause | Expected failure |
|---|---|---|---|
| `RWF_NOAPPEND` without ptrace permission | 126 of 200 writes at the size that `fstat` had just reported missed their offset, beside another client's appends | [The request](mount-6-noappend-is-appended.md) equals that of an append | `write_without_append_at_an_old_size_uses_its_offset` |
| The mount and its watchdog are both frozen | `sendfile` returned the end of the file after an acknowledged append | [No process](K9-false-end-of-lapsed-mount.md) can correct the kernel's size | `mount_with_a_frozen_watchdog_gives_no_false_end` |
| A call waits behind others during an outage | It failed after 5.9 s with `--timeout=3s` | [Its own timeout](mount-13-queues-ignore-timeout.md) starts when it leaves the queue | `queued_call_fails_after_one_timeout` |

**The queued call** has been [fixed for an outage of the masters](mount-13-queues-ignore-timeout.md).

**Failed attempt for `RWF_NOAPPEND`.** The two requests are equal, so the only answer that is right for both is a write at the offset on the condition that it is still the end of the file.
That was built for callers that the mount cannot inspect, and run with 200 writes of each kind beside another mount's appends:

| | `RWF_NOAPPEND` | Plain append |
|---|---|---|
| Without the change | 143 missed their offset | None failed |
| With it | None missed, 156 gave `ESTALE` | 180 gave `ESTALE` |

It breaks every shared log of an unprivileged mount, and was withdrawn.

**Failed attempt for two frozen processes.** The kernel answers these reads from its size and pages without a request, and no timeout of FUSE applies to either. So something must write a notification to the device while nothing of the mount runs.
A standalone program tried to leave that to the kernel: an io_uring timeout of 0.5 s, linked to a write to a pipe. The write happened in a running process. In a stopped one it happened only after `SIGCONT`,
with and without `IORING_SETUP_SQPOLL`. A third process can be frozen like the second. The two other options each break a promise of every mount: writers could wait for a frozen mount without limit, or sizes could
always be extended, which makes `lseek(SEEK_END)` wrong and still leaves old pages.
