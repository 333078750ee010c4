# A team at 30% of the capacity was refused beside a flood

**Found by** CI: `test_chunkservers_refuse_quickly_and_keep_goodput[write]` had 18 refusals of the steady team against 292 successes.

**Cause.** A simulation of that test showed that every such refusal came from a disk's `RequestBacklog`, none from the client or from the RPC server. Most of a flood is never announced: its start is fast and passes for a burst,
and a client announces at most 1,000 requests a second. The disk therefore took the steady team's completions for its whole throughput, and that team, whose latency the flood had raised, for the one with the most pending requests.

**Fix.** The read and write handlers report every transfer with its team. A team whose arrival rate is below its max-min fair share of that throughput is exempt, unless its own requests are 2 s late.
A rate does not follow the latency: 46 against 77 requests a second is 6.5 standard deviations of its estimate, whereas 20 against 33 pending requests is three.

**Tests.** `TeamFloodTest.*OfATeamBelowItsFairShareAreNotRefused`. Of its four seeds, all fail for reads without the fix, and one for writes. With it, 40 seeds of each had no refusal.

**A second risk in the same test.** Its slowest read took 2.9 to 6.0 s of the permitted 8. A read that a server had refused for memory lost to newer ones on each retry, for as long as the flood lasted.
After 1.5 s it now waits in the queue of streams, which gave 2.1 to 3.0 s. After 0.5 s it gave 1.4 to 1.9 s, but lowered the goodput by 2 to 3%.
`AdmittedReadIsNotStarvedByNewerOnes` fails for two of four seeds without that.
