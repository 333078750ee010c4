# Under masters of 0.1.0, `fsck` succeeded without checking all files

**Found by** a model that tested the operator's tools.

**How it showed.** All replicas of a file in a removed directory were damaged. `fsck --deep --json` exited with 0 and reported `is_complete`. Only standard error named the omission.

**Cause.** A master of 0.1.0 lists neither uploads nor a directory in the trash. The traversal printed a warning, but did not pass the omission to the report.

**Fix.** `fsck` checks what it can list, reports `is_complete` as false and exits with 1.

**Tests.** `test_check_under_masters_of_0_1_0_is_incomplete` failed before the fix. After a return to 0.1.0, the upgrade test expects this error and no lost file instead of exit status 0.

**Cost.** Under masters of 0.1.0, `fsck` always exits with 1, since it cannot rule out uploads. `lost_files` has the result for the listed files.
