# Link checks waited for minutes with 12,000 servers

**Found by** a [run at the full count](../fleet-runs.md#the-full-count-after-the-later-fixes), in the mean number of the leader's waiting jobs.

**How it showed.** From the first uploads on, 1,500 to 10,900 jobs waited in `leader_work`, where an earlier build had almost none. At 64 checks a second, that is a wait of over two minutes. No server was slow in
that run, so no request failed. The metric does not name the queue; the link checks are inferred from that rate, and were confirmed in the simulator.

**Cause.** Full uplinks made the writes of all servers a second late, and each was queued for a check. The queue was first in, first out, and kept a request long after its transfer had ended.

**Fix.** A request expires 2 s after its last repetition. Writers repeat theirs while a frame stays late, so a slow server keeps its position.

**Test.** `LinkCheckTest.EarlierReportsOfManyServersDoNotDelayTheCheckOfASlowOne`, with 600 servers. The run at the full count was not repeated.

**Cost.** A single report, such as that of a failed copy, is dropped if over 128 other checks precede it. While thousands of servers stay late, a check still waits behind them.
