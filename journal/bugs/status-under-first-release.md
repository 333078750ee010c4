# `status` called data readable under a leader of 0.1.0

**Found.** A model that reviewed the upgrade stopped every chunkserver under a 0.1.0 leader, and the new `status` reported "safe but degraded".

**Cause.** That leader counts a chunk without a live replica only as under-replicated, like one with two racks. The command read the absent
counts of later releases as zero.

**Fix.** If such a leader has under-replicated chunks that are neither lost nor in one rack, `status` and the dashboard say that they cannot tell,
and assure no rack. A bound from the number of racks with silent servers was rejected without being built: a chunk whose only good replica
is on one silent server breaks it.

**Test.** `StatusReportTest.LeaderOfFirstReleaseAssuresOnlyTheChunksThatItClassifies`, and
`test_status_claims_no_readable_data_under_a_leader_of_0_1_0` with the released binary.

**Cost.** While a rack restarts under a 0.1.0 leader, `status` says that data may be unavailable.
