# A follower's redirection hid why the masters refused a change

**Found by** a model that fixed [the log](t8-core-1-unreadable-last-record.md), whose change altered the schedule of a test.

**How it showed.** With masters that had heard no chunkserver, a change failed with "this master is not the leader" instead of "start the chunkservers".

**Cause.** After the leader's refusal, the client tries the other masters, and reports its last error.

**Fix.** A follower whose own history is unconfirmed adds that reason to its redirection. The code and the leader's address are unchanged.

**Cost.** None.

**Test.** `RestoreDataTest.MastersThatWereGivenUpServeNothingWithoutAChunkserver` failed in that schedule before the fix.
`RestoreOrderTest.EveryUnconfirmedMasterNamesTheChunkserversInItsRefusalOfAMutation` calls each master directly, and fails without it.
