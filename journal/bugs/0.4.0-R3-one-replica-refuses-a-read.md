# Any one replica could refuse a read

**Found by** a review of the measurements of popular files.

**Cause.** A read is announced to three replicas, and the first refusal decided, although the read needs only one.

**Fix.** The answer says whether the disk and its server are uncongested, and one such answer admits a read. A read costs each replica a third of its bytes.
A majority vote was tried first. It let reads displace writes, whose share of the admitted requests fell from 26% to 11% in a simulation at five times the capacity.

**Open.** The read still counts on all three replicas, the client does not direct it to the one that admitted it, and shares are not fair for each uplink.

**Test.** `RequestAdmitterTest.ReadNeedsOnlyOneReplicaWithSpareCapacity`.
