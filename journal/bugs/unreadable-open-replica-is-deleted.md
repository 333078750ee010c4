# After a restore, an open replica was deleted during an I/O error

**Found by** a model that read [the earlier fix](t8-operator-open-replica-loses-later-bytes.md), as a lead. It was reproduced on a simulated disk only.

**How it showed.** A deletion that must spare the bytes of a later backup removed an open file that had them, while the file could not be opened or read.

**Cause.** A file that could not be opened counted as empty, and the scan of an open file omits records with unreadable headers. Both errors can pass.

**Fix.** The file stays if its disk reports any error while its length is determined.

**Wrong guess.** The lead blamed a file that cannot be parsed. The scan never fails for that, and no restore could read a record whose header is destroyed.

**Cost.** Such a file can keep its space although it has no later bytes.

**Test.** `DuplicateTest.DeletionWithALengthLimitKeepsAnOpenFileOfUnknownLength` failed before the fix for both faults.
