# `HEAD dir/` returns an object that never existed

**Found by** a model that tested the clients. `PUT dir/` with metadata and `DELETE dir/x` overlapped the request, which answered 200 without the metadata.

**Cause.** `ResolveObject` combined the attributes of its lookup with the emptiness of a later listing. GET and copy use it too.

**Fix.** It uses the attributes that the listing returns. Masters of 0.2.0 and earlier return none. Under those, an empty directory without a marker
is looked up again, and the read starts over if its id, attributes or times have changed.

**Cost.** One more lookup for such a directory under those masters, and the answer 503 after eight consecutive changes.

**Tests.** `test_directory_key_is_never_read_without_its_metadata` and `test_directory_key_under_masters_of_0_2_0_is_read_with_its_metadata`.
