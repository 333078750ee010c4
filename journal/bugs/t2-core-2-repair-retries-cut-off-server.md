# Repair alternated between the disks of a server that could not fetch

**Found by** a model that tested the core (`repair_retries_cut_off_server_for_ever.py`).

**How it showed.** A firewall refused the outgoing connections of one server with eight disks. A chunk with a damaged replica there stayed in two racks.

**Cause.** Only the disk of the latest failure was avoided, and the other candidates have a fixed order.

**Fix.** The next attempt avoids the whole rack of that disk, if there is another. From the second failure on, the order of the candidates also depends on the
number of failures, so that two bad racks cannot alternate.

**Test.** `RepairSchedulerTest.FailedAttemptsLeaveTheRackOfTheirDestinationAndReachEveryOther` failed without the fix. The script repairs all 23 flips.

**Cost.** A chunk whose copy has failed can form a copyset of its own.
