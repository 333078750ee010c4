# Completion and abort reported wrong outcomes

**Found.** A model that tested the S3 gateway saw 200 for a completion with other parts, success for both a completion and an abort, and 412
for a repetition's own write (`completion_succeeds_for_other_parts.py`, `abort_succeeds_for_completed_upload.py`,
`repeated_completion_fails_its_own_condition.py`).

**Cause.** A repetition was recognized by its upload id alone, and not after a failed condition. A discard ignores missing files.

**Fix.** A repetition must match the ETag, size and checksum of the object, and is also looked for after a 412. An abort checks afterwards
whether the upload has produced the object.

**Test.** `test_completion_with_other_parts_is_not_a_repetition`, `test_only_one_of_abort_and_completion_succeeds` and
`test_repeated_completion_does_not_fail_its_own_condition`.

**Cost and limits.** One more query for each abort. The replacement of the completed object before that query was
[fixed later](s3-9-abort-after-replacement.md).
