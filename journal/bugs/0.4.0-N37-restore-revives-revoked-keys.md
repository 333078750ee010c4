# A restore made revoked keys valid again (partly open)

**Found by** a model that compared the manual with the promises (N37).

**How it showed.** A key that was revoked after the backup could read and write again after the restore.

**Cause.** Only the masters knew of the revocation.

**Fix.** At level 5 the state lists the last 64 revoked keys, and the stamp carries them to the chunkservers. A revocation returns once a running server quorum has stored it. A frozen leader reads the list and logs it, and `accept-restore` waits for that.
Unknown keys are logged too, so that the list outlasts the acceptance of an older backup. A heartbeat has only the last id.
Chunkservers also refuse the tokens of a caller whose key is in the list, which used to last for 15 minutes.

**Options.** An unbounded list would need a file on every chunkserver, and a charge to the teams, which can create and revoke keys in a loop. The set of valid keys is bounded, but makes keys appear revoked after an older backup has been tried.

**Refuted.** The manual said that a frozen cluster ignores `--expires`. Its leader does revoke such keys.

**Regression of the first version.** A model that tested the change rotated the administrator's key after the backup. The old key was then revoked and the new one unknown, so nobody could check the frozen state. `status` and `fsck` now take a master's file,
like `accept-restore` (`test_master_configuration_accepts_a_restore_and_issues_a_key`).

**Remains.** A state from level 4, whose log has no such command; the upgrade now ends with a backup. More than 64 revocations after the backup, withdrawn grants, and the moment between the freeze and the first heartbeat, in which a revived key can read. An expired key is not listed, because expiries would displace the revocations, so it keeps its tokens. A token names no key, so another valid key can use it.

**Cost.** A revocation and `team remove` take up to about 1.5 s longer. The reply to a heartbeat grows by up to 512 bytes.

**Tests.** `RevokedKeyTest`. The rest is the expected failure `test_key_stays_revoked_after_65_revocations_and_a_restore`.
