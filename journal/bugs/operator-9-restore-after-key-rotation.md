# No key could accept a restore after a key rotation

**Found by** a model that tested the operator's procedures (`restore_after_key_rotation_locks_out.py`).

**How it showed.** The restored state lacked the administrator's new key, and the secret of the old one was retired, so the cluster stayed
frozen.

**Cause.** `accept-restore` needed an access key of the restored state.

**Fix.** It also takes a master's configuration, and so do the commands that create keys. The masters already gave the cluster key the
administrator's rights.

**Test.** `test_master_configuration_accepts_a_restore_and_issues_a_key` in `test_recovery_commands.py`.
