# A reader ignored the expiry of its lock session

**Found.** A model that checked histories cut a lock holder off until its session expired. Its `FileReader` then returned the bytes of the
next holder.

**Cause.** Readers, streams and downloads rebuilt their reference from the file id alone.

**Fix.** They keep the conditions of the caller's reference.

**Test.** `ClientCoreTest.ReaderFailsOnceItsLockSessionHasExpired`.

**Cost and limits.** `ListDirectory` still ignores `lock_session_id`, for which its request has no field.
