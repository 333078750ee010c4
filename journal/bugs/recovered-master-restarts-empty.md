# A recovered master restarted as empty

**Found** by a random simulation with a lost rack, a replacement and one damaged log. The group never
elected a leader again.

**Cause.** A new master reported that it was recovered one log write before its disk recorded that it was
intact. The leader made it a member, and a power cut in between left a member that counted as a second
faulty disk. No commit was lost.

**Fix.** A master is recovered only after that write.

**Test.** `AcceptorTest.EmptyMasterIsRecoveredOnlyOnceItsDiskSaysIntact`.
