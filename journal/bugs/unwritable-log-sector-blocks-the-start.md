# An unwritable log sector blocked the start and the recovery of a master

**Found by** a model that checked [the fix for failed writes](r8-log-1-failed-write-counts-as-damage.md), which caused it.

**How it showed.** The sector of the last record could be neither read nor written. The master and `recover --allow-damage` failed with
"log segment is not writable", although the record had a valid copy. They logged nothing while they retried.

**Cause.** The loader restored a record only in place.

**Fix.** After an I/O error of that write, it writes the whole segment to a new file, and renames that over the old one. The manifest and the format are unchanged.
Other unreadable blocks become invalid bytes, so their damage stays known. The first failure of each step is logged.

**Rejected.** Counting the failed write as damage would again stop a majority whose records are all readable. A segment with a new id needs a new manifest,
which would hide the damage that the loader has found in earlier files.

**Cost.** The replacement needs the space of one segment. `master-state inspect` can also make it, so it must run as the master's user, as the manual says.

**Tests.** The three cases of `UnwritableSectorTest`, and `LoaderWriteFailureTest.RetriesAreLoggedOnce`, failed before the fix.
