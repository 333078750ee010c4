# A full disk dropped audit records

**Found.** A model that tested the operator's tools purged a file while the audit log's file system was full
(`audit_log_drops_records_on_full_disk.py`).

**Cause.** The logger discarded a record that it could not write.

**Fix.** Such a record goes to the master's own log, and is counted in a metric.

**Test.** `test_record_goes_to_the_process_log_if_its_file_is_full`.

**Cost and limits.** The request still proceeds, so the record is lost if both logs fail.
