# The expiry of large sessions stalled the masters

**Found.** A model that tested the masters killed 256 clients with 10,000 unfinished files each, and the masters stalled for about 2 s
(`session_expiry_stalls_masters.py`).

**Cause.** One command expired 256 sessions, however much they held. Concurrent requests to close such sessions had the same effect.

**Fix.** The leader ends a command once its sessions hold 4,096 files, chunks, locked files and results, and waits for it before the next.
A session with over 256 closes only while its team has no other mutation in the log. The commands themselves are unchanged, so this works at
every level. A higher cost in the fair queue was written first and removed: that queue does not limit a team that is alone.

**Test.** `SessionEndTest.LargeSessionsExpireSeparately` and `SessionEndTest.LargeSessionsCloseSeparately`.

**Cost and limits.** A client that closes behind many large sessions of its team can time out, and its session then expires.
