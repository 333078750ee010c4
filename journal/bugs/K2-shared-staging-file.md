# At feature level 1, a superseded 0.1.0 `put` changed what its repetition published

**Found.** It was known from a review. A model that followed up leads reproduced two cases with suspended commands of 0.1.0.

**Cause.** At level 1 two uploads with one key share a staging file, and 0.1.0 publishes it without naming a version.

**Fix.** If a 0.1.0 upload asks for a key that exists, a leader at level 1 removes the key from the request, so the repetition gets a
staging file of its own. Refusing the request would have blocked that `put` until the earlier upload expired.

**Test.** `StagingFenceTest.UploadsOfTheFirstReleaseDoNotShareAStagingFile`.

**Cost and limits.** At level 1, a repeated 0.1.0 `put` starts over, and the earlier upload uses quota until it expires or is aborted. A
file that a 0.1.0 leader has published keeps the id that a suspended writer holds; its commit looks like any write by id, so that case
remains.

**Why no fix is possible.** The writer and the publishing leader both run 0.1.0, and that leader can also accept the late commit, so no code of this release need take part.
A later leader cannot refuse the commit either: the state does not record which session staged the file, and a refusal of all writes by id would stop every client of 0.1.0.
