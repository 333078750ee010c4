# Writes to a symbolic link succeeded and were unreadable

**Found.** A model that tested the clients ran `append`, `write` and `concat` on a stored link. All exited 0, and `get -r` dropped the bytes
(`write_to_symbolic_link_is_unreadable.py`).

**Cause.** The masters treated a link as a plain empty file.

**Fix.** From level 3 the state machine refuses commits, truncations and concatenation sources that name a link. Below it the leader makes
the same check before logging. `get` fails for a link that already holds bytes, and `concat` accepts such a link so that they can be
recovered.

**Test.** `test_symlinks.py`, `RequestChecksTest.LogRefusesContentOfSymlinkFromLevel3` and
`FaultyClientTest.LeaderRefusesContentOfSymlinkAtLevel2`.

**Cost and limits.** Below level 3 the leader resolves each written file once more, and misses a link whose creation is still being
committed.
