# `replace-master` accepted a member, or a master of another group, as the new one

**Found by** models that followed leads and tested the operator's procedures (`replace_master_accepts_existing_member.py`,
`replace_master_admits_foreign_log.py`).

**How it showed.** Four commands took five masters to one, each with exit status 0. A master with another group's log became a member
without storing any entry.

**Cause.** An existing NEW was taken for a finished addition. A new master counted as ready if it was recovered, under whichever leader, and
within 16,384 entries.

**Fix.** The command is refused if both are members, and a ready master must have stored the first entry of this leader's ballot. A leader
that is deposed after logging the change no longer reports a refusal.

**What remains.** If NEW is a member and OLD is not, the command succeeds, because that is how a repetition looks.

**Test.** `MemberReplacerTest.RefusesAMemberAsTheNewMaster` and `ChangeInTheLogOfADeposedLeaderIsNotReportedAsRefused` failed before the
fix. `MemberGroupTest.MasterOfAnotherGroupDoesNotBecomeAMember` covers the other form.
