# A deletion ignored the later bytes of an open replica

**Found by** a model that tested the operator's tools, as a lead.

**How it showed.** A chunkserver was down while an older backup was accepted, and until a purge or a drain had unlisted its open replica. On its
return it deleted that file, with its copy of the bytes of the latest backup.

**Cause.** The deletion compared `max_length` with the length in the file name, which is zero for an open replica. A drain did the same with the listing.

**Fix.** The deletion reads the length of an open file, as it did for duplicates. A drain assumes that an open replica of an earlier epoch has later bytes.

**Wrong guess.** The death of the server does not suffice: its replica stays listed, and is sealed with its later bytes on its return.

**Cost.** Such a file stays on its disk like [a longer sealed one](grown-chunk-is-never-freed.md).

**Test.** `RestoreDataTest.ServerThatMissedTheAcceptanceKeepsItsOpenReplicaWithLaterBytes` failed before the fix, and with only its first part.
