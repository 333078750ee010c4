# A copy over a lossy link exceeds a test's limit with other seeds (no bug)

**Found by** a model that ran `ShortRepairTest.LateCopyGetsTheRateOfThoseThatHaveEnded` with other seeds.

**How it showed.** 8 of the seeds 1 to 60 exceed the limit of about 15 s, by 0.01 to 1.14 simulated seconds. Without the test's 40% of retransmissions to one server, none does.

**Cause.** Only the copies to that server are late. A retransmission is charged twice to keep the link cap, and a late copy gets a higher rate only after its planned end.
The test's limit is stricter than [the promised bound](../../docs/guarantees.md#the-repair-bound): it takes the mean of the racks' bytes instead of the maximum, and omits retransmissions.
The worst run took 16.4 s. Its busiest uplink had to carry five chunks and the retransmissions of two, for a bound of 16.9 s, or 16.1 s without the retransmissions.
The other seven meet the bound either way.

**No change** was made to the system or to the test.
