# An abort succeeded for a completed upload

**Found.** The model that [fixed the outcomes of completions](s3-9-completion-outcomes.md) listed the race. Pausing a gateway during an abort,
while another completes the upload and replaces the object, gives 200 and 204.

**Cause.** A discard ignores missing files, so the abort inferred its outcome from the object, which can be gone.

**Fix.** From level 3, the discard requires the upload's record, which a completion removes in its own command.

**Test.** `test_abort_fails_after_a_completion_whose_object_is_replaced` and `QuotaChargeTest.DiscardCanRequireAStagingFile`.

**Cost and limits.** The later of two concurrent aborts gets `NoSuchUpload`. The check of the object stays for the lower levels.
