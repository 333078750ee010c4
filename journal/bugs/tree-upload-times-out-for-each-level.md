# `put -r` needed one timeout for each directory level

**Found by** a model that tested the [fix of directory modes](directory-precedes-its-attributes.md), which caused it.

**How it showed.** With the masters killed, an upload of depth 10 with `--timeout=2s` failed after 21 s instead of 3 s.

**Cause.** A stopping error discards only the queued jobs. Those that already waited for their parent's job still ran, one after another.

**Fix.** A job checks for a stopping error after that wait. It costs one lock.

**Test.** `test_tree_upload_needs_no_timeout_for_each_directory_level`.
