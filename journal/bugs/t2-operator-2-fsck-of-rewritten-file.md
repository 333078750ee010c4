# `fsck --deep` gave no report if a file was overwritten

**Found.** A model that tested the operator's tools overwrote a file of many extents during the check (`fsck_aborts_for_rewritten_file.py`).

**Cause.** The check looked extents up as a reader does, and failed at a new version. Any failed file suppressed the report.

**Fix.** The check continues at the same offset in the new version, with the extents of one lookup, so it ends however often the file
changes. If a file still cannot be checked, the others are reported before the command fails.

**Test.** `FileInspectionTest.VerificationReachesTheEndOfAFileThatIsBeingOverwritten`.

**Cost.** One more lookup for each version that the check meets.
