# rclone could not upload one file with a `--path` key (keys-13, reports-6)

**Found by** two models that ran rclone with the backup key of the manual. Each upload failed with `AccessDenied`.

**Cause.** rclone first sends `CreateBucket`, which needed write access to the bucket's directory even if that existed.

**Fix.** After such a refusal, the request succeeds if the bucket exists and the key's team may write to it.

**Test.** `test_key_with_a_path_reaches_nothing_else` in `test_key_options.py`.

**Cost.** None.
