# A server that returned after its removal crashed every leader

**Found by** a model that tested the core (`removed_server_crashes_leader.py`).

**How it showed.** A server was drained and removed, returned, and received one of its former chunks again. When a repair of that chunk needed all sources, one leader after another crashed.

**Cause.** The removal dropped the server's pending deletions, but not their entries in the index of unlisted replicas. The disk was then a source twice, and the repair queue removed it twice.

**Fix.** The removal erases those entries too. The index is derived state, which no logged result depends on. A request also lists each source once.

**Tests.** `ClusterStateTest.RemovedServerHasNoUnlistedReplicas` and `ChunkAssessmentTest.DiskThatIsListedAndUnlistedIsOneSource`.
