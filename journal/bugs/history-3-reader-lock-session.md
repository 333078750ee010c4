# A reader ignored the expiry of its lock session

**Found.** A model that checked histories cut a lock holder off until its session expired. Its `FileReader` then returned the bytes of the
next holder.

**Cause.** Readers, streams and downloads rebuilt their reference from the file id alone.

**Fix.** They keep the conditions of the caller's reference. `ListDirectory`, whose request has no such field, checks the session with a
second query after the listing, which also works with 0.2.0 masters.

**Test.** `ClientCoreTest.ReaderFailsOnceItsLockSessionHasExpired` and `ListingFailsOnceItsLockSessionHasExpired`.

**Cost.** One more query for each page of a listing with a `lock_session_id`.
