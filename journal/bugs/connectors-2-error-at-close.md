# `cat` exited 0 although its output was not stored

**Found.** A model that tested the clients redirected `cat` to a mount at its quota.

**Cause.** Such a file system reports the error when a descriptor is closed, which happened only at exit.

**Fix.** Every command closes a duplicate of standard output and checks the result. `get` to a device syncs it.

**Test.** `test_write_error_at_the_close_of_standard_output_is_reported`.
