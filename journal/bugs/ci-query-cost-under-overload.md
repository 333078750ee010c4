# Queries cost more under overload

**Found by** CI, where `test_masters_refuse_quickly_and_keep_goodput[stat]` measured 89.6% of the reference's goodput against a limit of 90%. The test is unchanged.

**Cause.** The mean had been about 96% for a long time, and the spread of the measurement did the rest. Counters in the masters showed that about 45% of their
CPU time goes to messages instead of queries (a fit to two loads), and that a flooded cluster had about 13% more messages for each query than its reference:

- A quorum check is overlapped after 1 ms and sent to every master after 2 ms. A master without CPU time passes both limits in nearly every check, so it made more
  calls the less time it had: 4 to 6 votes for 1,000 queries, where under 2 suffice.
- The team that does not flood sent batches of about 85 queries instead of 128, which then waited 120 ms in the masters' queues. Its wait for more queries
  depended only on the number of pending batches.

**Fix.** A timer of a quorum check that fires late starts again, for at most one tick. While two batches of queries are pending, the next waits for a quarter of the
latest round trip, up to the existing limit of 64 ms, unless it fills.

| Goodput of single floods, beside other work | Floods | Mean | Range |
|---|---|---|---|
| Before (9c374c4) | 6 | 96% | 94 to 100% |
| Only the timers | 8 | 94% | 87 to 100% |
| Only fuller batches (an earlier form) | 3 | 94% | 91 to 96% |
| A credit window of 150 or 200 ms instead | 6 | 94% | 88 to 98% |
| **Both fixes** | 10 | 102% | 93 to 111% |

The series ran one after another on 5 or 10 reserved cores of a busy machine, so differences of two points mean nothing.

**Tests.** `MastersWithoutCpuTimeRequestNoAdditionalVotes` (3.3 times the bytes without the fix) and `QueriesToABusyMasterFillTheirBatches` (95 batches instead of 50).

**Cost.** A query of a client with two pending batches can take a quarter longer. A starved master notices a silent voter up to one tick later.

**Wrong guesses.** A larger credit window only added latency. Each of the two fixes alone looked useless, and the first was nearly dropped. Delays that follow the
measured latency of votes were not built: a slow voter would raise them and then never be passed over. A fixed wait from four pending batches on was dropped,
because four batches that wait for a lease would delay every other query by 64 ms.
