# S3 served a symbolic link as an empty object

**Found.** A model that tested the S3 gateway read a tree that `put -r` had stored. GET of a link gave 200 with no bytes, and `aws s3 mv`
left an empty file (`symbolic_link_is_served_as_empty_object.py`).

**Cause.** Only the download to a descriptor checked for a link.

**Fix.** The library refuses a link wherever it opens extents for reading, with the new reason `kIsSymlink`. The gateway answers 409, also
for HEAD and as a copy source. The masters still answer the lookup, because `get -r` of 0.2.0 needs it to restore links.

**Test.** `test_gateway_refuses_to_read_or_copy_a_link`.

**Cost and limits.** Links stay in listings, so a sync of such a tree reports an error for each. Downloading a link takes one more query.
