# An unchanged file had another ETag in each snapshot

**Found by** a model that mirrored daily snapshots with rclone.

**Cause.** The opaque ETag was a hash of the file id and the version, and a snapshot has new ids.

**Fix.** It is a hash of the version and the size; see [mirroring](../mirroring.md). Each opaque ETag changes once with the upgrade of a gateway.

**Test.** `test_unchanged_file_has_one_etag_in_all_snapshots`.
