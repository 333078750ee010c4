# Concurrent puts of one key starved

**Found.** A model that reviewed the fixes of the gateway put one key from 200 clients. A tenth got 503 after 25 s
(`concurrent_puts_get_slow_down.py`).

**Cause.** The [conditional publication](s3-16-abandoned-request.md) has one winner in each round, and all losers retried at once.

**Fix.** Requests that have lost once retry one at a time, in order. Answering 200 without publishing was rejected: the winner may have had
a condition that the earlier put would have failed.

**Test.** `RetryQueueTest.AdmitsOneRequestForEachPath` covers the queue. Only the script shows the starvation.

**Cost and limits.** The script completed 1,584 puts in 30 s without an error, the slowest in 6 s. The reviewer had measured 9,136 with
0.2.0, both on a loaded machine. The queue is for one access key at one gateway.
