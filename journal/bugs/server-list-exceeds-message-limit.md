# `status --servers` failed on a large cluster

**Found by** a model that tested the operator's tools, as a lead: about 130,000 disks fill a message.

**How it showed.** In a simulation with 3,000 disks that have long paths, the request failed with "frame is too large".

**Cause.** One reply listed all disks, and a message has at most 8 MiB.

**Fix.** The client fetches the list in pages of 1 MiB. The cursor is the server index, which is the same on all masters, so a failover
neither skips nor repeats a server.

**Test.** `ReportTest.ServerListCanExceedTheMessageLimit` failed before the fix.

**Cost and limits.** The pages are from different moments. A client or leader of an earlier release still uses one message.
