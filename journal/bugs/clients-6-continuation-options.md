# The printed continuation of `put -r -L` dropped `-L`

**Found.** A model that tested the clients followed the hint of an interrupted copy, which stored links instead of data.

**Cause.** The hint had only `-r` and the two paths.

**Fix.** It repeats every option of the command line.

**Test.** `test_printed_continuation_keeps_the_options`.
