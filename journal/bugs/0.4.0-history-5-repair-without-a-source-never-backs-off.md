# The repair of a chunk without a source never backed off

**Found by** a model that checked recorded histories.

**How it showed.** After the last server of a chunk stopped during its copy, the leader made about four attempts a second without end.

**Cause.** The destination of each failed copy gets a pending deletion, and so is an unlisted source. Every change of those sources ended the backoff.

**Fix.** A backoff ignores the destinations of its own failed attempts until their servers register again. They remain sources of the next attempt.

**Options.** The log does not record whether an unlisted replica has a file, and a copy whose reply was lost does leave one, so they cannot be dropped as sources.

**Test.** `RepairBackoffTest.DestinationsOfFailedCopiesEndNoBackoff` counted 225 attempts in a simulated minute before the fix.

**Cost.** One entry for each failed destination of a chunk.
