# A chunkserver exited if all its disks loaded slowly

**Found by** a model that read the disk loader, as a lead.

**How it showed.** In a simulation, a server with two disks failed to start with "the disk is stalled" if no disk loaded within 15 s. A server with one disk waited.

**Cause.** The timeout that keeps one stalled disk from delaying the others began with the process, so it could omit every disk.

**Fix.** The timeout begins when the first disk has loaded. Until then the server waits and logs warnings. It still exits if every disk fails, or if one belongs to another cluster.

**Cost.** A server whose disks all hang no longer exits. A stalled disk delays the start by the load time of the fastest one more.

**Tests.** In `DiskFaultTest`, `StartsWithAllDisksIfEachLoadsSlowly` and `StartsWithASlowDiskBesideAStalledOrFailedOne` failed before the fix.
