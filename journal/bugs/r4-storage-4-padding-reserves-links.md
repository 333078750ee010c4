# The padding of small appends was reserved on links

**Found by** a model that tested the fixes of the storage layer (`padding_is_charged_to_links.py`).

**How it showed.** With links narrower than the disks, the repair of logs with a sync after each 200 bytes took 21 to 23 s against a bound of 8 s. It had taken 4.7 s.

**Cause.** A [fix for tiny appends](r2-storage-4-tiny-appends-delay-repair.md) made the rate of such a copy count the sectors of its file. The leader reserved that rate on the links too, which carry only the data.

**Fix.** A link is reserved for the share of the data in the file, with a margin for retransmissions and for the overhead of each fetch. The script then took 6.0 s.

**Tests.** `TinyAppendRepairTest.NarrowLinksDoNotPaceThePadding` and `RepairSchedulerTest.ReservesNoLinkBandwidthForPadding`.

A destination of an earlier release fetches data at the whole rate, so its links are still reserved for all of it. I first tied that to the feature level, and the tester showed that
the slowdown then remained in an upgraded cluster. The release of the destination now decides.

**Not covered.** The overhead keeps the reservation at 5% of
the file or more, so the very smallest appends can still miss the bound of a narrow link. With more than about 12% of retransmissions, such a copy can exceed its reservation on an uplink.
