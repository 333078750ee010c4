# The failover and the failback of the manual failed with teams, locks and cold rules

**Found by** a model that piloted an archive (user-6, user-9, user-11), and by one that tested `sync` (mirror-12).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A failback never finished past an unmirrored lock or read-only snapshot | It planned a deletion that the masters refuse | Such an entry is kept and named | `test_failback_keeps_an_unmirrored_lock_or_snapshot` |
| The team could get no key at the second site | `sync` created its directory for the administrator | It adds the team, and revokes the first key | `test_missing_team_is_created_with_its_directory` |
| A renamed directory lost its cold rule | Its files moved into a new directory | That takes over the rule | `test_failback_keeps_the_storage_rule_of_a_renamed_directory` |
| A file of the failover became a conflict | A mirrored lock advanced its change time, and a new exclusion dropped the failback's state | The file gets an origin before the lock. A failback without exclusions stays valid for any | `test_file_of_a_failover_stays_replaceable` |

Refusing a missing top-level destination would have broken every mirror into a plain directory.

**Limits.** A failback fails for a locked file that the second site has changed. The false conflict remains if the failback had other exclusions, or the file was already locked at the second site. `--overwrite` resolves it.
