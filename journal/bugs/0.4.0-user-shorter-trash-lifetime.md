# A shorter `trash.lifetime` purged the trash without a word

**Found by** a model that followed the manual as an operator. `settings set trash.lifetime=1m`, meant as a month, emptied the trash of all teams.

**Cause.** The lifetime applies to all entries, and the command did not look at them.

**Fix.** While the trash has entries, `settings set` refuses a shorter lifetime, and `settings reset` a logged one, unless `--force` is given. The message gives the new value in seconds.

**Options.** A lifetime for each entry would also cover the files, but the state does not know their value, and an operator who shortens the lifetime to gain space wants the old entries to go.

**Test.** `test_logged_lifetime_protects_the_trash_across_a_restart` in `test_settings.py`.

**Cost.** Scripts that shorten the lifetime need `--force`. A change in the configuration files has [its own fix](0.4.0-shorter-lifetime-in-files-purges-trash.md).
