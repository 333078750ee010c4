# A chunkserver with over 230 disks dropped its own heartbeats

**Found by** a model that tested repair (`heartbeat_of_many_disks_is_dropped.py`).

**How it showed.** A server with 300 disks never registered, and the log blamed the firewall. The manual allows 1,000 disks on a host.

**Cause.** The datagram socket silently discarded payloads above 8 KiB, and a heartbeat takes about 35 bytes for each disk.

**Fix.** The limit is UDP's own, 65,507 bytes, and stands once for both runtimes. Splitting a heartbeat was rejected: it is a new protocol,
and masters would have to combine parts of different ages.

**Cost.** Each datagram socket has a buffer of 64 KiB. A heartbeat above the MTU is fragmented, as before, and masters of earlier releases
still drop one above 8 KiB.

**Tests.** `RepeatedFaultTest.ServerWithTheMaximumOfDisksIsLive` failed before the fix.
`LinuxNetworkTest.ExchangesDatagramsAndDropsOversizedOnes` had the old limit as a literal, and now checks both sides of the new one.
