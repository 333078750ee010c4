# An S3 listing below a prefix of more than 1,024 bytes was empty

**Found.** A model read it in the code. A listing of the bucket had a key of 1,259 bytes from `rackfs put`, and a listing of its directory had none.

**Cause.** The directory of the prefix was validated like the key of a request, including its length.

**Fix.** It only has to be a valid path.

**Test.** `test_listing_enters_a_prefix_above_the_key_limit`.

**Cost.** None. Requests for such a key still get `KeyTooLongError`.
