# 128 busy access keys blocked all others

**Found.** A model that tested the S3 gateway held one request open with each of 128 keys (`busy_keys_block_other_teams.py`).

**Cause.** The pool of clients refused a new key when no entry was idle.

**Fix.** The limit now applies only to idle entries. The connection limit bounds the busy ones.

**Test.** `test_busy_keys_do_not_block_another_key`.

**Cost and limits.** Up to one client, with its thread and connections, for each HTTP connection.
