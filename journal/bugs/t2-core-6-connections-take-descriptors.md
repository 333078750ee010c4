# Idle clients took all descriptors of a chunkserver

**Found by** a model that tested the core (`many_clients_exhaust_descriptors.py`).

**How it showed.** With a limit of 512 descriptors and 280 clients, disks became unhealthy, intact replicas were marked as damaged, and 30% of the
puts failed. Masters with that limit became unreachable.

**Cause.** A chunkserver allowed 8,192 connections at any limit, so it never closed an idle one. Every server also allowed 256 closing connections,
which exceeds a master's reserve at a low limit.

**Fix.** The limits of incoming, outgoing and closing connections follow from the descriptor limit. A master reserves at least 64 descriptors.

**Result.** No disk fault or damage report in two runs. The first, beside many other scripts on an overloaded machine, had 102 timeouts of 1,341
puts, which were not explained. The second had none of 2,469.

**Test.** `DescriptorLimitTest.IdleClientsHoldAtMostHalfOfTheDescriptorsOfAChunkserver` fails without the fix. `DescriptorLimitTest.ClientsLeaveDescriptorsForTheFilesOfAMaster` covers the masters' reserve.
