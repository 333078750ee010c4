# How the log stores stripes

**Problem.** Parity across sealed chunks needs replicated state: which chunks form a stripe, which of them must outlive their files, and
where parity is while it is being written. The chunk record is exactly 32 bytes, and there are to be a billion of them. The sizes below are calculated.

| Question | Options | Choice |
|---|---|---|
| Parity before its commit | An id that is only reserved, with repair targets; or an unsealed chunk that lists its final disks | The unsealed chunk. Listings, trims and `remove-server` already respect a listed replica, and every fault that could lose the parity already calls `SealChunk()`, so the abort has one call site. Reserved ids would have needed a third state of a slot |
| From a chunk to its stripe | A field in the record, which makes it 40 bytes and changes every snapshot; a hash map, about 20 bytes a member and a long rehash; an array by slot | The array: 8 bytes a slot for each class in use, allocated by pages and rebuilt at load. With the member list and the parity's own records, a member of RS(64,2) costs about 20 bytes |
| Vacant members | A bit for each member, with a second ledger of bytes; or a reserved owner | The owner. It is already in the snapshot, and the overhead of teams already follows it |
| Memory charges | Charge the members' teams at the commit; or every chunk from its allocation | From the allocation. Otherwise encoding in the background could refuse the writes of a team that had changed nothing. The raise to level 4 adds the charge at once |
| Replacement | The command names the old stripes; or they follow from the members | From the members, so the two cannot disagree. The check at the start suffices, because a pending stripe excludes any other from its members |
| The copy count | A bit of the length; of the referenced bytes; or a side table | The length needs all 31 bits for a chunk of exactly 1 GiB, so bit 63 of the referenced bytes. Snapshots of earlier levels keep their bytes |

**A cost that I first missed.** Releasing the last member of a stripe removes up to 66 chunks in a command whose budget had counted one. The
release of extents now counts them all. The release of backup holds does not yet.

**Not built.** The storage class of a directory. It should be a table by directory id: few directories will have one, and a field would
enlarge every inode, which must shrink instead. The log does not check that the members of a standard stripe are on distinct servers, because repair moves them afterwards.
