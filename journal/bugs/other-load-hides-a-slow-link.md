# Other load hid a slow link from readers

**Found by** a model that tested the [source monitor](../slow-sources.md), as a regression from it. With a rack's uplink 70% used, a plain read stayed on a server of 10 Mbit/s for over 30 s instead of 3 s.

**Cause.** The server reported that it was busy whenever its uplink was half used, or its disk had a queue.

**Fix.** It is never busy while replies wait on its link, and that sends less than an eighth of what the uplink leaves to it. The cost is that a busy disk with one very slow client can be left too, if other sources are four times faster.

The same model then slowed only the path to one client, from a server that was busy with others. A read of a replica now leaves even a busy source after 3 s if the others are 16 times faster.
A cold read does not, because decoding would add load.

**Test.** `BusyUplinkTest.ReadLeavesASlowPathFromABusyServer` and `BusyUplinkTest.DoesNotExplainASlowLink`. The scripts with a busy uplink and a busy disk needed at most 1.5 s. That with the slow path needed 2.1 s, when the delay was still 1.5 s.
