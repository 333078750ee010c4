# Stripes counted the chunkservers of one host as independent

**Found by** a model that tested reports about other systems.

**How it showed.** With two chunkservers on each host, a rack and two hosts made cold chunks undecodable, although `status` promised a rack and two servers.

**Cause.** The layouts compared servers, racks and zones, but not hosts.

**Fix.** `DiskView::GetHost()` is the unit of the choice of a code, of cold layouts and of the spread of standard stripes. Existing stripes are measured in the same way, and moved.

**Options.** The rule is in the leader, so it also applies at feature level 4. The check of the log before a reduction still compares chunkservers. A host name that appears in several racks counts once in each.

**Regression of the first version.** A model that tested the upgrade found that stripes of 0.4.0 counted as crowded for ever in a cluster with too few hosts, which blocked `wait-healthy` and `drain`.
Members that only share a host now lower the reported tolerance and are moved if possible, but block neither.
The copy of such a drain could also choose the chunkserver of another member instead of an unused one on the same host.

**Test.** Three cases of `SpreadRetentionTest`.

**Cost.** A cluster with several chunkservers on a host may get a narrower code, or have too few hosts for parity or the cold class.
