# `replace-master` accepted a member, or a master of another group, as the new one

**Found by** models that followed leads and tested the operator's procedures (`replace_master_accepts_existing_member.py`,
`replace_master_admits_foreign_log.py`).

**How it showed.** Four commands took five masters to one, each with exit status 0. A master with another group's log became a member
without storing any entry.

**Cause.** An existing NEW was taken for a finished addition. A new master counted as ready if it was recovered, under whichever leader, and
within 16,384 entries.

**Fix.** The command is refused if both are members, and a ready master must have stored the first entry of this leader's ballot. A leader
that is deposed after logging the change no longer reports a refusal.

**Second fix.** If NEW was a member and OLD was misspelt, the command succeeded, because that is how a repetition looks. From feature level 3
on, a member records its predecessor, and a repetition must name it. Checking the members in the command line first needs no stored field, but
would fail the repetition after an unknown outcome. Below level 3 no fix is possible: once the log is compacted, the frozen membership is the same whichever master was replaced.

**Test.** `MemberReplacerTest.RefusesAMemberAsTheNewMaster` and `ChangeInTheLogOfADeposedLeaderIsNotReportedAsRefused` failed before the
fix. `MemberGroupTest.MasterOfAnotherGroupDoesNotBecomeAMember` covers the other form, and
`test_replace_master_refuses_an_unknown_old_name`, which failed before, the second fix.
