# A self-copy of a key that ends in `/` undid a put or delete

**Found by** a model that tested the gateway. Beside repeated self-copies, the key returned after 16 of 200 deletes, and its old metadata after 19 of 200 puts.

**Cause.** `CopyContent` looked up the source before `PublishDirectory` fetched the namespace version, so a change in between passed the condition.

**Fix.** The version is fetched before the lookup.

**Test.** `test_self_copy_of_a_directory_key_undoes_no_concurrent_request` failed for both methods before the fix.

**Cost.** No additional request. At feature level 1, a copy to such a key gets `NotImplemented` even if its source is missing.
