# A follower that fetches a snapshot needs memory for two states

**Found by** a model that followed leads (`snapshot_fetch_exceeds_memory.py`).

**How it showed.** With a full budget of 256 MiB, which stands for 512 MiB of memory, the peak of such a follower was 599 MiB.

**Cause.** It loads the snapshot beside its own state during the download.

**Attempt, withdrawn.** The follower downloaded the file, released all of its state except the server table, and then loaded the file. The
peak fell to 336 MiB. A model that reviewed this saw one such follower end without a log line after a pause, which 31 further runs did not
repeat, so the cause is unknown. Reading the code then showed that tasks of an ended term, in the delegation service and the mutation gate,
can still index the team table, which had become empty. A crash is worse than the peak, so the change was reverted.

**Fix.** A follower whose state takes a quarter of the budget or more only stores the snapshot. It then destroys its whole server and starts a new
one in the same process, so no code can see an absent state. The script's peak is 318 MiB.

Two hazards came up in review. The leader kept its log only for reachable peers, so under load a restarting follower could have fetched for ever;
it now keeps the log for 10 minutes after a peer's transfer. A disk operation of the old server can outlive it and hold the directory's lock,
so the restart waits for that lock. `exec` would have avoided the second, but it changes the process's name and reads the configuration again.

**Cost.** That follower does not vote while it loads.

**Test.** `test_master_with_a_large_state_restarts_to_load_a_fetched_snapshot`, and
`MemberGroupTest.FollowerThatRestartsAfterAFetchNeedsNoSecondSnapshot`, which fails without the longer retention.
