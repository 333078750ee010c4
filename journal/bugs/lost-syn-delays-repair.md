# A lost SYN delayed a repair by a second

**Found by** a model that traced `test_repair_on_saturated_links_keeps_cap_and_bound[fifo]`, which passed with little margin.

**How it showed.** A repair took 8.24 s against a bound of 8.04 s. All copies but one had ended after 7.6 s. The first fetch of that one, on a new
connection, took 1.12 s, where the others took 0.01 to 0.18 s.

**Cause.** A saturated FIFO link drops a SYN like any other segment, and Linux repeats it only after a second. I inferred the loss from that time, and did
not capture the packet.

**Fix.** A connection attempt that has no answer after 200 ms is hedged with another socket, up to four times. The first attempt continues, so a long round trip costs
nothing. Liveness probes are not hedged, because they repeat by themselves.

**Test.** `LinuxNetworkTest.ConnectsWithAnotherSocketIfTheSynOfTheFirstIsLost`.

**Cost.** A silent peer gets five SYNs instead of one in the first second, and the attempt holds a second descriptor meanwhile.
