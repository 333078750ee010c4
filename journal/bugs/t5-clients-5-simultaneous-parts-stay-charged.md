# Simultaneous attempts at an S3 part both stay charged

**Found by** a model that tested the clients. After two first attempts at a part that began together, the next part was refused within the quota.

**Cause.** An attempt discards those that it listed before its creation, and neither lists the other.

**Fix.** An attempt lists again after its creation, and also supersedes the new attempts with a lower version, which were created before it. Of any two attempts, exactly one then supersedes the other.
A write raises the version and so hides the order. An attempt that sees such a one discards its own empty file and begins again.

**Rejected without being built.** A second listing at the end has no safe rule. If an attempt discards the others, an abandoned one can displace its retry. If it yields to another,
that one can still fail and discard itself, which loses an acknowledged part. File ids and keys do not give the order: ids reuse slots, and keys have the gateways' times.

**Test.** `test_simultaneous_attempts_at_a_part_are_charged_once` and `test_attempt_at_a_part_replaces_one_that_was_written_before_its_second_listing`. Both failed before.

**Cost.** One more query for each part. The earlier of two simultaneous attempts gets 409 if the later finishes first, as other overlapping attempts do.
