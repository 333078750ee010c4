# One page of a listing omitted or repeated a renamed object

**Found.** It was a documented limit, which a model that followed up leads reproduced (`known_k13_listing_omits_renamed_object.py`).

**Cause.** The gateway listed each directory with its own query.

**Fix.** A master traverses the tree for a whole page in one query. The old traversal remains for masters of earlier releases.

**Test.** `test_listing_shows_a_renamed_object_once` and `TreeListingTest`.

**Cost and limits.** A page ends early at 2 MiB of metadata, which also bounds the directories that it enters.
