# A copy of lost data succeeded

**Found.** A model that tested the S3 gateway deleted all replicas of an object. `aws s3 sync` exited 0 and replaced a readable backup
(`copy_succeeds_for_lost_object.py`).

**Cause.** A concatenation checked only the sources that it discards.

**Fix.** The library looks up every source range, and reads the parts that have no good replica. Refusing those unread would also refuse
data that damaged replicas can still supply together. The first version fetched every extent with its replicas, and a script that copies a
file of a million extents 500 times no longer ended within 400 s. A master now skips the extents that have a good replica, and examines a
shared segment once.

**Test.** `test_copy_of_lost_data_replaces_nothing` and `ExtentLookupTest.SearchForLostDataSkipsAvailableExtents`.

**Cost and limits.** One lookup for each distinct source. Loss that the masters do not know of is not detected. `snapshot` replaces nothing
and is unchanged.
