# `sync` waited for three timeouts after its destination had stopped

**Found by** a model that tested the clients under outages.

**Cause.** A write that stops part-way is not retryable, and so counted as the failure of one file. The run then checked its state, and its path, each with a timeout of its own.

**Fix.** The partial write of a staging file is retryable, and ends the run without a check. After any other failure of a file, so does a timeout of the first check.

**Test.** `test_unreachable_destination_ends_the_run_instead_of_one_file`. The second change alone reduced the 3.4 timeouts of the tester's script to 2.4.
