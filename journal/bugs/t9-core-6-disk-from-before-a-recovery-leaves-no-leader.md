# A master disk from before a recovery, with a lost rack and a power cut, leaves no leader

**Found by** a model that tested the core. Five masters had once been recovered. All nodes were killed, one rack stayed down, and one master returned with its disk
from before the recovery. No leader was elected until that disk was emptied and formatted. No data was lost. Release 0.2.0 fails too.

**Cause.** A master with entries refuses a greater restore epoch, so a candidate gets three votes of the four that it needs after a restart.

**Attempts.** Both prototypes passed the test below.

1. The master adopts the greater epoch, as an empty one does. Masters of the superseded group then elected a leader of the new one, which failed
   `BackupTest.SurvivorSeedsNewGroupThatOldMastersCannotJoin`. The seed of a mistaken restore could likewise replace the state of a working group.
2. The candidate counts a refusal from a lower epoch as the vote of a damaged master. All of `paxos_test` passed, and no counterexample is known. But such a vote has
   no durable promise and no boot id, on which the [restart rule](../paxos-restart-rule.md) relies, and no model check covered it. It was dropped, because a wrong quorum
   loses commits, whereas formatting one disk ends this outage.

**Fix (N30).** Every member of a restored group once had an empty disk, so a lower epoch proves an old one. Once a server quorum has reported the stamps of that group, the master moves its files to `superseded-EPOCH`, restarts within its process, and is an
empty master, which the restart rule and its model cover. A mistaken restore replaces nothing before its acceptance, and no file is deleted. Unlike the second attempt, this also helps four and six masters, which need that master for every commit.

**Regression of the first version.** It trusted the sender's state to say that its restore was accepted. A model that tested the change let `accept-restore` fail after it had logged the epoch, and returned to the original disks. One disk of that attempt then emptied
all serving masters, and two served the attempt's state. `test_disk_of_a_failed_acceptance_does_not_replace_the_state_of_the_group` covers that.

**Test.** `test_masters_restart_without_a_rack_and_with_a_disk_from_before_a_recovery`, for four and five masters.
