# An abandoned put recreated a deleted key

**Found.** The model that [fenced abandoned requests](s3-16-abandoned-request.md) saw the gap in its own fix
(`abandoned_put_recreates_deleted_key.py`). A put waited for paused chunkservers, its client left, and the key was put and deleted. The first
put then created it. A put with `If-None-Match: *` did the same, which revives a released lock object.

**Cause.** The condition "the key is absent" holds again after a put and a delete.

**Fix.** From level 3, a lookup of an absent path returns the namespace version, and a publication can require that neither the path nor an
ancestor was removed or renamed after it. The state keeps a checksum and a version for each of the last 65,536 removals. A collision, or a
lookup that is older than all of them, only repeats the attempt. Two designs were rejected without being built: the trash forgets a purged
object, and one version for each directory would make puts conflict with the deletes of all siblings.

Keys that end in `/` had the same fault, which a test that pauses the gateway showed within seconds: an abandoned put revived a deleted key,
and an abandoned delete removed a newer one, because the directory keeps its id. A change of a directory's attributes is therefore recorded
too, and each mutation of such a key has the condition. The first version answered 500 when that condition failed; two tests caught it.
A model that reviewed it then showed the fault for buckets (`abandoned_bucket_request.py`). Their creation now has that condition, and their
deletion requires the id; `test_abandoned_request_does_not_change_a_bucket` covers both.

**Test.** `test_abandoned_put_does_not_recreate_a_deleted_key`, `test_abandoned_request_does_not_change_a_directory_key`,
`AbsentPathTest` and `RemovalHistoryTest`.

**Cost and limits.** Up to about 1 MiB in a snapshot, and one more query for a put with `If-None-Match`. The delete of a key that ends in `/`
takes one or two more.
