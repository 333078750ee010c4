# `wait-healthy --encoded` returned before a stripe survived three servers

**Found.** In a CI run, `fsck` reported a file as unavailable after `wait-healthy --encoded` and the destruction of three of ten servers.

**Cause**, by reading; the failed run kept no stripe layout. The planner may put chunks of one server set into one stripe to bound the space, and moves spread them after the commit. The command did not wait for those.

**Fix.** It also waits until every stripe survives three servers, and no move is left that would part two members on one server set. `test_data_of_three_servers_gets_wide_stripes_after_a_growth` now asserts the promise directly after it.

**Failed attempt.** Waiting for the spread of a new stripe never ended for data from three servers: the last conflicts there are two moves away, which the spreader did not plan then. It now takes a move that gains nothing if that allows one which does, and the test asserts distinct server sets.

**Limit.** In a cluster that has shrunk, wide stripes may never survive three servers, and the command then fails after its timeout with that reason.
