# A write by path ignored the fence of its lock (clients-5)

**Found by** a model that tested the clients and connectors. A holder was paused beyond its session. A mount took the lock and wrote, and the former holder's `WriteAt` with
`lock_session_id` and a path then succeeded.

**Cause.** The masters check that session only when they resolve a file id.

**Fix.** Before it sends a fenced write, truncation, update or lock request that has only a path, the client looks up the id.

**Options.** A check by the masters would change logged results, and so protect only feature level 5. Refusing the combination would break programs that follow the manual.

**Test.** `FenceAppliesToAFileThatIsNamedByItsPath` in `lock_revocation_test.cc`.

**Cost.** One lookup for each such request. Programs stay unfenced until they use the new library.
