# Simultaneous attempts at an S3 part both stay charged

**Found by** a model that tested the clients. After two first attempts at a part that began together, the next part was refused within the quota.

**Cause.** An attempt discards those that it listed before its creation, and neither lists the other.

**Open.** No fix was built. Every attempt could list again at its end, as [a growing one](t5-clients-1-concurrent-part-repetitions.md) does. But if it discards the others, an abandoned
attempt can displace its retry. If it yields to another, that one can still fail and discard itself, which loses an acknowledged part. The masters would have to finish an attempt and discard the others in one command.

**Test.** `simultaneous_attempts_at_a_part_are_charged_once` is an expected failure.
