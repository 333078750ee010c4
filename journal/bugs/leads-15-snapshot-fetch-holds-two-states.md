# A follower that fetches a snapshot needs memory for two states (open)

**Found by** a model that followed leads (`snapshot_fetch_exceeds_memory.py`).

**How it showed.** With a full budget of 256 MiB, which stands for 512 MiB of memory, the peak of such a follower was 599 MiB.

**Cause.** It loads the snapshot beside its own state during the download.

**Attempt, withdrawn.** The follower downloaded the file, released all of its state except the server table, and then loaded the file. The
peak fell to 336 MiB. A model that reviewed this saw one such follower end without a log line after a pause, which 31 further runs did not
repeat, so the cause is unknown. Reading the code then showed that tasks of an ended term, in the delegation service and the mutation gate,
can still index the team table, which had become empty. A crash is worse than the peak, so the change was reverted.

**What remains.** The bug. A fix must first make every reader of the state check that it is present.
