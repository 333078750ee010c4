# A snapshot fetch left three running masters of five without a leader

**Found by** a model that tested the core (`snapshot_fetch_ends_majority.py`).

**How it showed.** A follower was cut off until the leader had compacted its log, and two other masters failed. After the follower had fetched the snapshot,
the cluster served nothing until a fourth master returned.

**Cause.** A master with a large state restarts within its process to load a fetched snapshot. That boot started unrecovered, and
three votes of which two are recovered are no election quorum.

**Fix.** A recovered master passes its promise and its last durable position to the next start, in memory and only once. That boot starts recovered if the loaded
state is intact and reaches both. It has a new boot id, so no election combines votes from before and after the restart.

**Cost.** None. No format or message changes.

**Tests.** `RestartAfterFetchTest.FollowerStaysRecovered` fails if the acceptor ignores that state. The other tests of the fixture cover an old and a damaged disk.
