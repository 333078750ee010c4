# JSON readers rounded key ids and versions after a restore

**Found.** A model that tested the operator's tools noticed it beside [another bug](t2-operator-1-read-only-keys-after-restore.md).

**How it showed.** After a restore, key ids and file versions exceed 2^55. jq 1.6 and JavaScript round them, so a script revokes another key or none, and
misses a change of `version` in `stat --json`.

**Fix.** Both are decimal strings from 2^53 on. Smaller ones stay numbers, because scripts for 0.2.0 expect that.

**Test.** `test_master_configuration_accepts_a_restore_and_issues_a_key` parses the reports with doubles.

**Cost.** After a restore, a script that compares these values must convert them first.
