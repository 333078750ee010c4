# A conditional put onto a directory gives 412

**Found by** a model that tested the clients. `PUT a` with `If-None-Match: *` gave 412 instead of 409 `KeyConflict` if `a/b` existed, although `HEAD a` gave 404.

**Cause.** Without `overwrite`, the masters answer AlreadyExists for either kind of entry, and the gateway took that for an object.

**Fix.** The lookup that fences each publication, also of a copy or a completion, refuses a directory. A large put that is refused early looks up its key.

**Test.** `test_conditional_put_onto_a_directory_is_a_key_conflict`.

**Cost.** One more query for a refused large put.
