# `drain` exited 75 after taking effect

**Found.** A model that tested the operator's tools stopped the masters while `drain` was polling.

**Cause.** The error of a poll was returned like that of the first request. Commands that fail after printing, such as a long `ls` or
`master-state backup` at its last request, had the same mistake.

**Fix.** A failed poll is marked as partially applied. No command exits 75 once it has printed to standard output.

**Test.** `test_drain_in_effect_is_not_retryable`.
