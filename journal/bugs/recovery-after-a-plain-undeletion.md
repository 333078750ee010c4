# A recovery took undeleted files for later ones, and a later directory for an original

**Found by** a model that tested the clients with random attacks.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a key had renamed a directory and deleted its files, `undelete -r` and then the recovery left them at the key's path, with exit status 0 | A plain undeletion advanced the change time without a record | It adds a period to the [link history](later-recovery-repeats-no-rename.md), unless it has another destination | `test_recovery_follows_a_plain_undeletion` |
| An identical second recovery moved a file back to a directory that was created after the recovery time | The first had restored an original into that directory, which then counted as an original too | A renamed directory counts as one only if an original belongs below its earlier path | `test_repetition_undoes_no_rename_of_a_later_directory` |

**Cost.** At level 5, an undeleted file is charged about 420 bytes of the masters' memory until its next change, which is less than in the trash.

**Regression.** A model that tested the first fix found that the recovery then replaced a key's version that the owner had undeleted. That version now ranks above the key's others (`test_undeleted_version_of_a_key_stays`),
unless it is the newest, which every `undelete -r` restores and which that model then showed to be the attack.
