# A restore on new hosts found no chunkserver

**Found by** a model that followed the operator's manual.

**How it showed.** With new addresses for all masters, `accept-restore` advised to start the chunkservers, which were running.

**Cause.** A chunkserver learned the masters' addresses only from replies to the heartbeats that it sent to the old ones.

**Fix.** While it allows no changes, the leader sends the members' addresses to each registered server that it has not heard, with the request for its registration.

**Second fix.** A server that was added after the backup is unknown to the leader. A model that tested the operator's tools showed that `fsck` then called files lost whose replicas had moved there, and that no report named a server
(`restore_on_new_hosts_misses_added_servers.py`). A chunkserver that no master answers now reads the addresses from its file once a second; see `test_masters_on_new_hosts_hear_a_chunkserver_that_the_backup_lacks`.

**Remains.** A chunkserver of 0.4.0 needs a restart with the new file.

**Test.** `test_backup_is_restored_on_new_hosts_while_the_chunkservers_run`. The original script passes.
