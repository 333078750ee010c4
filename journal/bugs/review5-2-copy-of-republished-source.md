# A copy with a checksum starved while its source was republished

**Found.** A model that reviewed the fixes of the gateway copied 1 GiB whose key was replaced twice a second, and always got 503
(`copy_of_republished_source_starves.py`).

**Cause.** The [fix for self-copies](s3-1-self-copy.md) made every copy conditional on the path of its source, and its timeout included the
first read.

**Fix.** A copy to another key names its source by id again. The timeout starts at the first conflict.

**Test.** `test_copy_to_another_key_keeps_the_source_that_it_has_read`.

**Cost and limits.** Such a copy reads its source and writes its destination at two different instants, as before.
