# One background copy slowed the clients of all servers

**Found by** a model that tested the limits, in the run with 12,000 chunkservers (`one_background_copy_slows_all_clients.py`).

**How it showed.** Behind uplinks that were oversubscribed 40 times, the p99 rose sixfold during a repair, and the p90 of appends up to threefold beside one drain at 1%.

**Cause.** During any copy, one lost packet limited a server for 30 s to windows for its equal share of the uplink, which were 8 KiB.

**Fix.** The limit starts at the host link's rate, and [falls only with repeated loss](../client-limit-rate.md). A copy is still announced to all racks, because a rack repair crosses nearly all.
With the script's load, the p90 of appends was 0.86 s alone and 0.73 s beside the drain. Before, it was 0.96 and 1.61 s, and the p99 1.5 and 3.2 s (one run each).
The script itself gave 0.77 and 0.70 s, and 0.92 and 0.85 s, when its session had priority on the CPU. Without that priority, on a saturated machine, it gave 7.4 and 0.75 s, 9.7 and 17.9 s, and 0.97 and 6.3 s.
With 12,000 chunkservers on separate machines, at half load, the p99 was 0.72 s before a rack repair and 0.71 s during it (one run).

**Tests.** `ClientTrafficLimiterTest`: `OneLossLeavesHalfOfTheHostLinkEvenToADistantPeer`, `RepeatedLossLowersTheRateToTheEqualShareOfAFullUplink` and `RateRecoversWhileTheUplinkHasIdleBandwidth`.
The other cases of that fixture set their rate through the new interface, with unchanged assertions.
