# Small requests of 0.4.0 clients inflated the admission limit

**Found by** a model that tested flow control in a rolling upgrade. Beside 500 appends of 1 KiB a second from old clients, admitted appends of 4 MiB took up to 72 s.

**Cause.** A request without a size counted as 4 MiB, and its completion as that much throughput.

**Fix.** It counts as the mean of its team's recent transfers. The script then had a p90 of 1.7 s and its control 1.9 s; one run beside other load had 6.8 s.

**Failed.** With a separate backlog for such requests, the small appends lost the exemption of a light team, and the p90 was 12.6 s.

**Test.** `RequestCostTest.FollowsTheTransfersOfEachTeam`.
