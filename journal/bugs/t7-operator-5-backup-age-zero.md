# `status --json` reported a backup age of 0 without a backup

**Found by** a model that tested the operator's tools. A script that checks the age would have taken the missing backup for a new one.

**Cause.** The JSON conversion printed an unset optional field as its default. Under a leader of 0.1.0, which lacks these fields, it did the same for
`available_file_bytes` and `observation_age_ms`, and the text said "enough for 0 B of files".

**Fix.** Such a field is `null`, and the text omits the unknown size.

**Tests.** `StatusReportTest.JsonHasNullForAnUnknownBackupAge` and `FieldsThatTheFirstReleaseLacksAreNotReportedAsZero` failed before the fix.
