# `bench archive` failed on a refusal although it was told to wait

**Found by** a model that repeated `test_repair_on_saturated_links_keeps_cap_and_bound[waiting-fifo]` at a load average above 300. One run failed with "this client starts operations faster than they complete".

**Cause.** Clearing `fails_fast_on_overload` does not disable a client's limit on its backlog. A closed loop normally stays inside that limit; I infer that a stall of the process broke that assumption.

**Fix.** Without `--fail-fast`, the command disables early refusals, like the mount and tree copies. A program that only clears the setting can still get this refusal.

**Test.** That timed test, which showed it once. I did not reproduce it on purpose.
