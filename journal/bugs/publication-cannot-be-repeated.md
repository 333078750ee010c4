# `PublishFile` could not be repeated after a background commit

**Found by** a model that tested the core.

**How it showed.** A writer was created with `expected_file_id`, the path was replaced, and `PublishFile` was called with the new id more than 500 ms after the
first write. It failed with `kFileChanged` for the old id, and so did every repetition.

**Cause.** The background commit created the staging file under the conditions of `CreateFile`, and made their refusal final. `PublishFile` then returned that
stored error, whose reason means "repeat".

**Fix.** After such a refusal the staging file is created without conditions. The next `Write`, `Flush` or `Close` still reports the refusal and ends the writer,
but `PublishFile` checks only its own conditions. On a writer that has ended it returns `FailedPrecondition`.

**Not chosen.** Only changing the reason would have ended the loop, but discarded the content and turned the gateway's 412 into another error.

**Tests.** The first two `ConditionalWriterTest`s failed before the fix.

**Regression,** found by a model that tested this fix. If the staging file was refused without conditions too, the writer failed in the background, and the gateway got
`FailedPrecondition` and answered 500 instead of 412. The first call that sees the refusal now gets `kFileChanged`
(`FalseConditionIsReportedOnceIfTheContentCannotBeKept`).
