# A raise of the feature level missed an old master that joined during its check

**Found by** a model that tested the operator's tools (`raise_admits_old_master.py`).

**How it showed.** `raise-feature-level 3` and a concurrent `replace-master` with a master of 0.2.0 both succeeded. The new member then exited.

**Cause.** The raise checked a copy of the members and the replacement checked the current level. Both then waited, and neither checked again.

**Fix.** The leader serializes the two operations with a mutex, and each repeats its check while it holds it. The first check stays outside
the mutex: otherwise the attempts of one request would wait for a silent master in turn.

**Cost.** A raise asks each master twice, and waits for a pending membership change. A waiting `add-master` delayed a `replace-master` by up to 32 s.

**Test.** `test_raise_excludes_a_concurrent_replacement_by_an_old_master` failed before the fix.
