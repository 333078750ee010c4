# Refused requests erased the audit log

**Found.** A model that tested the guards with a raw protocol client rotated all ten files out with 45 requests of a read-only key
(`refused_requests_erase_audit_log.py`).

**Cause.** A record quoted the whole request, and refusals had no rate limit.

**Fix.** Records omit attributes and unknown fields, and have a bounded length. Requests that a key can never make are logged once, at a
bounded rate for each team.

**Test.** `test_refusals_of_a_read_only_key_take_bounded_space`.

**Cost and limits.** A key that can write still fills the log with real requests, each of at most 33 KiB.
