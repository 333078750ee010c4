# Stripe placement

**Problem.** Stripes had distinct servers only from 396 servers on, and the first repair could undo that. New chunks went to any copyset, so the data that
waits for parity was spread as widely as all data. Every figure here is simulated.

## Width

A stripe of 66 members needs 198 servers, which a cluster of 200 could neither pack nor repair. So the width follows the cluster, and a stripe takes half of the
room. `StripeShapeTest` places 20,000 chunks with the production policy and packs them:

| Racks x servers | Spread | Data members | Parity space |
|---|---|---|---|
| 6 x 1; 3 x 3; 4 x 2 | Two members for a server set | 28; 38; 46 | 7.2%; 5.3%; 4.4% |
| 8 x 1; 5 x 2; 5 x 3 | One member for a server set | 26; 38; 64 | 7.7%; 5.3%; 3.2% |
| 12 x 11 | Distinct servers | 20 | 10.02% |
| 14 x 10; 20 x 10; 40 x 10 | Distinct servers | 21; 31; 64 | 9.6%; 6.5%; 3.2% |

The first limit was 20 data members. The incomplete stripes took it over 10%, so it is 21. Two members for a set are used only where one is too costly, because a degraded read needs
a spare member. A small amount of data costs more than the table says, since its stripes stay narrow.

## Repair

| Option | Judgment |
|---|---|
| Ignore the spread, and encode a stripe again | Reads 128 chunks for one misplaced copy, and a replacement cannot divide a stripe |
| Ignore it, and move the replica afterwards | Half of all repairs are copied twice in a cluster of 200, and the promise lapses meanwhile. Kept for the cases without a choice |
| Put the avoided servers into the repair request | Each chunk becomes its own group, and each assessment reads 66 chunk records |
| Filter a group's destinations for its first chunk, at dispatch | Chosen. A batch skips the chunks that avoid its destination |

The conflicts are cached for each group, and checked again when a task is created, because a copy of another member may have started. The search for the fastest destination
must skip them too; otherwise a chunk could wait for a rate that only an avoided disk offers.

## Active copysets

| Question | Options | Choice |
|---|---|---|
| What is active | Three disks; or three servers | Servers. A set of servers with 36 disks takes 36 times the data before it is replaced |
| How many | From the measured write rate; from the disks' waits; or a rate limit for each set | The limit. A measured rate lags behind a burst of allocations, and spinning disks wait under reads alone |
| The writer's rack | Prefer it; or not | Not. The writers of one rack would use two sets, and their chunks could not share a stripe |

At first a new set was any copyset. On the dense fleet some servers were then in many sets at once, more than full stripes could take, and parity cost 3.8% and 5.1% in two
runs. With at most two base sets for a server it costs 3.2%.

| Yearly risk of the chunks without parity | Active copysets | Without |
|---|---|---|
| Reference fleet, 1.3 GB/s | 0.048%, on 495 sets | 0.89%, on 9,190 |
| Dense fleet, 8.1 GB/s | 0.023%, on 305 sets | 1.6%, on 21,540 |
| Reference fleet, second hour at 60 GB/s | 1.8% | 11% |

At 13 GB/s the reference fleet already has a growing backlog: 750 jobs that each read their stripe twice encode about 10 GB/s. More jobs, not placement, would lower that risk.

## The durability simulation

Loss of encoded data is too rare to be drawn, and a history at the size of chunks does not fit into memory. So the simulation has three parts. A history of five years with samples of 4 GB
gives the repair times and the stripes, whose risk is a sum over all sets of three members. Twelve hours of single chunks give the server sets without parity and the width of stripes. One stripe
under random deletion gives the vacant space. The first two use the production placement and planner, and the third the production rule for replacement. The encoder's timing is copied, not driven.

- No stripe had two members on one server at the end of any year, on either fleet. With `--no-keep-spread`, 6% of the reference fleet's stripes had after one year without a power cut, which raised
  their risk by only 1%. Keeping the spread matters for the promise and for small clusters, where the test's model exceeds 50%, and hardly for the yearly figure.
- The wide scatter takes a disk's repair from 154 to 34 minutes, and a rack's from 215 to 58. A power cut takes 202 minutes, because the uplinks limit it.
- A wrong first estimate put the dense fleet at 0.1%. It scaled the rot of last replicas with the data, although the rate of rot is for each disk. The remaining term for last replicas,
  0.009% ±0.017, is still scaled from a fiftieth of the data, and is the least certain figure.
- The scheduler takes minutes of CPU time for the repair of one simulated power cut at this width. Its cost on a real leader has not been measured.

On real processes, `tests/cluster/storage/test_stripe_spread.py` destroys the two racks and two further servers of 200 that hold all replicas of the most chunks, under reads and writes. Every read succeeded.
