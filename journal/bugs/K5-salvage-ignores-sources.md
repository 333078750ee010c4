# Salvage ignored truncated replicas and disks with an unopenable file

**Found by** a model that reviewed 0.2.0; a model that tested the storage layer reproduced it and added the `fence`
(`known_salvage_bugs.py identity`, `fence` and `truncated`).

**How it showed.** Intact last replicas stayed unreadable if `identity` or `fence` of their disk could not be opened. The intact
prefix of a truncated, unlisted replica was not copied.

**Cause.** Start-up treated damaged content of those files as repairable, but an error of `open` as a failure of the disk. An
unlisted source was used only if its checksums yielded the committed CRC, which a truncated file cannot.

**Fix.** An unopenable fence counts as empty and is replaced. An identity that fails 16 times while the fence stays readable
counts as destroyed, so the disk gets a new id, [in memory](storage-9-read-only-copy.md) if it cannot be stored. A truncated
replica that the masters listed on its disk until a trim is trusted like a listed one.

**A truncated file on another disk** was still not served, and this file argued that no fix was possible: another cluster issues the
same chunk ids, a replica file names no cluster, and the masters store one CRC for the whole chunk. The argument is right about CRCs.
A suffix of four bytes can give any prefix any CRC, so the committed one says nothing about a prefix. But its first premise was a
choice. At feature level 3 the [generation of a chunk id is random](K8-replica-agrees-only-with-itself.md), every record header
contains that id, and repair trusts such a file like a listed one.

**What remains.** The argument holds for chunks that were allocated below level 3. Their file is kept while the chunk is lost, and is
used if other sources complete it. Take two clusters whose chunks have the same id, length and CRC, but different first halves, and give both the same truncated file.
Their masters and disks are then identical, and the prefix is correct in only one. Serving it therefore gives a wrong answer in the other. The operator
can [accept that risk](K8-replica-agrees-only-with-itself.md) with `repair.trust_legacy_replicas`. Small extents that lie wholly in the prefix and have their own CRC could be salvaged; that was not built.

**Cost.** None measured.

**Tests.** Three `DiskLoaderTest` cases, `RepairFailureTest.PrefixOfATrimmedReplicaIsSalvaged` and
`SalvageTest.ServesThePrefixOfATruncatedFoundReplica` failed before their fixes. All three modes of the script pass.
`SalvageTest.NeverServesAShortFoundReplicaWithOtherContent` forges a file with the chunk's own id, so it now runs at level 2.
