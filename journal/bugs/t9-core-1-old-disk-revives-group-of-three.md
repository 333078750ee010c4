# Five masters that had grown from three lost commits with one old disk

**Found by** a model that tested the core (`old_disk_revives_group_of_three.py`).

**How it showed.** m3 was down while `add-master` added m4 and m5. After a power cut, m3 started with m1, whose disk preceded the growth.
They elected a leader, which served overwritten content and lacked an acknowledged file.

**Cause.** A change needed only a majority. Neither disk had the new members, and two masters are an election quorum of three.

**Fix.** A group grows only if every member is up to date and has stored the current membership. So a fifth member implies that all of the first three
know of the fourth, and four masters have a spare vote. A member whose failure is still undetected can miss the fourth, but then prevents the fifth.

**Rejected.** Ending the joint consensus only once all former members have stored it would block every later change, including the replacement, if one died
meanwhile. It was not built.

**Cost.** `add-master` waits for a member that is down. A dead one must be replaced first.

**Still open.** A member of three that was down when it was replaced knows no later group, and neither does one that failed during the growth of a group that stays at four.
If it starts beside a disk from before that change, the two elect a leader (`test_replaced_master_and_an_old_disk_elect_no_leader`).

**Failed attempts.** Both distrust a stored group without a spare vote if the master is unrecovered and its configuration lists a master outside that group.

1. The candidate does not take the lead. The scenario then had no leader only if both configurations were current, but a replaced master gets no new one.
2. The master grants no pre-vote. One current configuration then sufficed. But three intact masters that restarted after `init` and before `add-master` elected no leader
   in 20 s of simulated time, and `add-master` needs one. With two old configurations, the bug remained.

No election rule covers two old configurations while the later members are unreachable. The two masters then have the same files and messages as after a power cut
before the change, with the third rack lost, and a group of three must elect a leader in that case.

**Tests.** `SmallGroupTest.GrowsOnlyIfEveryMemberHasStoredTheMembership` and `MemberWhoseFailureIsUndetectedPreventsTheFifthMember` failed before the fix.

**Fixed in 0.4.0** by a [change of design](../master-group-sizes.md).
