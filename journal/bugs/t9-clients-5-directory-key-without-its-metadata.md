# `HEAD dir/` returns an object that never existed

**Found by** a model that tested the clients. `PUT dir/` with metadata and `DELETE dir/x` overlapped the request, which answered 200 without the metadata.

**Cause.** `ResolveObject` combined the attributes of its lookup with the emptiness of a later listing. GET and copy use it too.

**Fix.** It uses the attributes that the listing returns. Masters of 0.2.0 and earlier return none, so the race remains until they are upgraded. The fix has no cost.

**Test.** `test_directory_key_is_never_read_without_its_metadata`.
