# `uploads abort` left no audit record

**Found.** A model that tested the operator's tools aborted another team's upload (`uploads_abort_is_not_audited.py`).

**Cause.** The discard of staging files was not among the audited operations.

**Fix.** It is now.

**Test.** `test_abort_of_an_upload_is_recorded`.

**Cost and limits.** The record has file ids and no paths. Failed uploads and repeated parts are recorded too.
