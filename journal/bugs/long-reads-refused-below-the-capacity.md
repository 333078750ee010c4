# Long reads were refused, and caused refusals, far below the capacity

**Found by** a model that tested flow control. Both are regressions of [admission by bytes](../admission-by-bytes.md).

- At 40% of the cluster's links, 41% of the reads of a popular 32 MiB file were refused. They were charged to its replicas, although cache servers served them.
- A few 64 MiB reads with a bandwidth limit got 43 to 58% of their team's 1 MiB reads refused, on links that were half idle. They stayed pending for as long as their client took.

**Fix.** Reads of over 16 MiB have their own backlog, which refuses only from 70% of the link, and does not count a chunk that the server redirects.
The two scripts then had 7 of 120 and 68 of 1,205 refused, in one run each on a saturated machine.

**Cost.** Long and short reads can each fill a limit. An overload of long reads of popular files is refused only by the queues of the cache servers, as in 0.4.0.
