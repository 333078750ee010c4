# `replace-master` hid the cause of its timeout

**Found by** a model that tested the operator's tools (`replace_master_hides_cause.py`).

**How it showed.** If the new master was down, the error was "this master is not the leader; check with `rackfs stat`".

**Cause.** The leader explains the wait only at the deadline of an attempt, when the client has abandoned it. The client reports the answer of a follower instead.

**Fix.** If the outcome is unknown, `replace-master` and `add-master` state what the change requires and name the new master. That also works with
masters of earlier releases. The client's last error follows in parentheses, because it can have another cause.

**Cost.** None. The exit status is still 1.

**Test.** `test_timeout_of_a_replacement_names_the_new_master` failed before the fix.
