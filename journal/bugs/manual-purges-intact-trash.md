# The manual's cleanup after a restore purged intact trash entries

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** A path had two trash entries, and the older one expired between the backup and the restore. `fsck` listed only that one, but the
[recommended](restored-expired-trash.md) `trash purge PATH` removed both.

**Cause.** That command selects all entries at or below its path.

**Fix.** The manual selects the entry by its id, with `undelete --id` and `rm --purge`.

**Test.** `test_one_trash_entry_of_a_path_is_purged_by_its_id` runs the new procedure. The code is unchanged, so it also passes without the fix. After a real restore, the old
procedure lost the intact entry, while the new one kept it and let `fsck --deep` and `wait-healthy` succeed.

**Cost.** Two commands for each entry.
