# Readable cold chunks were reported as lost

**Found** by a model that checked histories of clients. More members than the stripe has parity had one flipped bit each, in different blocks.

**Cause.** The reports counted a damaged member as absent as a whole, whereas decoders choose the members for each block.

**Fix.** Counting damaged members as present would claim what nobody has checked. Such chunks are now neither readable nor lost until a rebuild has failed, and `fsck` decodes their damaged blocks. A replica on a failed disk that can still be read likewise keeps its chunk from being lost (R5).

**Test.** `DamagedMembersAreLostOnlyAfterAFailedRebuild` and `ChunkOnFailedDisksThatCanBeReadIsNotLost`.
