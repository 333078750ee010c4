# A decoder refused the read of its own member

**Found** by seed 22712 of `rackfs_simulate --variant cold`: with five members destroyed and 16 MiB of memory for each server, a read failed for a minute with "disk is overloaded".

**Cause.** A degraded read took the client buffers of the disk that it names, and the decoder reads its own member from that disk through another request. One MiB nearly filled that limit, so the second request was refused.
With only k+1 members left, no other could replace it. With more memory, many degraded reads together could do the same.

**Fix.** A degraded read counts only against the memory of the server. The limit of a disk keeps a slow disk from taking that memory, and a decoder does not wait for its disk more than for others.

**Test.** `ColdDecodingTest.DecoderWithLittleMemoryAdmitsTheReadOfItsOwnMember`.
