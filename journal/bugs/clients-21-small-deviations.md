# Twelve small deviations of the clients

**Found.** A model that tested the clients compared the command line and the library with their documents (`minor_contract_violations.py`).
history-5 is the one about ranges.

**Cause.** Each had its own: a named pipe was opened for a comparison; `poll` ignores a negative descriptor; the read of a hole never
yielded; the masters ignore the path of `undelete` beside an id; `put -r` accepted any existing root; the placeholder of a closed standard
input could be reopened; a time overflowed; addresses were not checked; a failed query was not final; ranges of a concatenation were
refused; and two reasons came with the wrong code.

**Fix.** All are fixed in the client, for every feature level. A time outside the years 1678 to 2261 saturates. After the masters refuse a
range, the client cuts it at a version that it names.

**Test.** `test_transfer_fidelity.py`, `reader_validity_test.cc`, `DownloadToAnInvalidDescriptorFails` and
`ErrorOfAFlushWithoutDataIsFinal`. Only the script covers the hole, the time and the reasons.

**Long paths.** 10,000 sources with long paths still exceeded the size limit of a mutation. The client now looks such paths up, and sends
each file's id with a SHA-256 of its path, which the log compares with the file's current path. After a mismatch it looks them up again.
Ids alone were rejected: the result could then have the content of a source that had been replaced before it appeared. This needs feature
level 3, and costs one query for each path (`PathsMayExceedTheSizeOfAMutationFromLevel3On`,
`ConcatenationRefusesAResolvedPathThatNamesAnotherFile`).
