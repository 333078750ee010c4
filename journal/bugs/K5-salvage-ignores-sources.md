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

**What remains, and why.** A truncated file on a disk that never had a listed replica of the chunk is still not served. Another
cluster issues the same chunk ids, a replica file names no cluster, and the masters store one CRC for the whole chunk. So the true
prefix and a truncated file of another cluster can have the same name and be equally consistent, and no rule can accept one and
refuse the other. `SalvageTest.NeverServesAShortFoundReplicaWithOtherContent` is that second case. An error is the only safe
answer for files of the existing format. The file is kept while its chunk is lost, and is used if other sources complete it. Small
extents that lie wholly in the prefix and have their own CRC could be salvaged; that was not built.

**Cost.** None measured.

**Tests.** Three `DiskLoaderTest` cases and `RepairFailureTest.PrefixOfATrimmedReplicaIsSalvaged` failed before the fix. The modes
`identity` and `fence` of the script pass; `truncated` still fails.
