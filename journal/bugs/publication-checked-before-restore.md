# A publication that was checked before a restore was applied after it

**Found by** a model that read the client, and reproduced only in the simulator. A client checked that its staged data existed, and was paused. The upload was discarded
and its replicas were deleted. After a restore of an earlier backup was accepted, the client opened a new session and published a file without data.

**Cause.** [The check](t3-clients-1-resumed-put-trusts-suspect-replica.md) was not bound to the history in which it had run.

**Fix.** A publication or concatenation carries the rollback count of its check. A restore ends every session, and the reply that opens the next one reveals it.
The mutation then fails with `Unavailable` before it is sent. A check that spans a restore is repeated.

**Test.** `RestoredUploadTest.PublicationThatWasCheckedBeforeTheRestoreIsRefused`.

**Cost.** The caller must repeat such an operation even if its data is intact.
