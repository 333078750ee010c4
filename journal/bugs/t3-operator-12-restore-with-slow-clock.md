# A restore on a host with a slow clock counted as superseded

**Found by** a model that tested the operator's tools (`restore_with_slow_clock_refuses_reads.py`).

**How it showed.** After a second restore whose host's clock was behind the first one's, the frozen cluster refused reads. With
[the refusal of the acceptance](t3-operator-3-superseded-masters-accept-restore.md), it could not be accepted either.

**Cause.** The restore epoch is the time of the restore, and chunkservers had seen a greater one.

**Fix.** A group whose own restore is pending can always be accepted. It still refuses reads until then, because an abandoned restore looks the same
and would serve overwritten data. The manual asks for a correct clock, and the script still fails for the reads. For the same reason an
abandoned restore could be accepted again, so this [now needs an option](abandoned-restore-is-accepted.md).

**Test.** `RestoreDataTest.RestoreOnAHostWithASlowClockCanBeAccepted` failed before the fix.
