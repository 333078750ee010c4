# Listings showed directory keys that nobody put

**Found.** A model that tested the S3 gateway listed during deletes, and killed a gateway during one (`listing_shows_phantom_directory.py`,
`interrupted_delete_leaves_phantom_object.py`).

**Cause.** The gateway removed empty parents in separate mutations.

**Fix.** From level 3 the removal purges them in the same command.

**Test.** `test_listing_shows_no_directory_of_a_deleted_key` and `RemovalTest.RemovesOnlyEmptyParentsWithoutAttributes`.

**Cost and limits.** Older levels were [fixed later](s3-directory-keys-below-level-3.md).
