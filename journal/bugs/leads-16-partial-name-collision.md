# `get -r` lost a file with the name of a partial file

**Found.** A model that followed up leads stored an interrupted download directory, and retrieved it. The download of `data` reused the
retrieved `.data.HASH.rackfs-partial`.

**Cause.** A download takes any file with that name for its own.

**Fix.** `get -r` retrieves such names last, one at a time and shortest first. That alone left a later download of `data` free to take the
file. Now a download takes only a file that shows its origin, and otherwise uses the next name. The evidence is the sticky bit, which `open`
sets atomically and no download restores; the second link that the file has during its publication; or a trailer, which also serves file
systems without that bit.

**Rejected.** A trailer alone is absent while the file is synced, where a `get -r` of small files spends most of its time, so a kill would
have left those files for ever. Random names need a scan of the directory for each download.

**Test.** `test_stored_file_with_the_name_of_a_partial_file_is_retrieved`, `test_download_keeps_a_local_file_with_its_partial_name` and
`test_repetition_removes_the_files_of_a_killed_download`.

**Cost and limits.** A copy of a resumable partial file has the trailer, and counts as that partial file. The unresumable partial file of a
killed 0.2.0 download has no evidence, and is no longer removed.
