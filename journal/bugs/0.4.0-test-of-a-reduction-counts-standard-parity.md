# A test of the reduction depended on which encoder started first

**Found by** the model that changed the concurrency of encoding. `test_reduction_keeps_no_damaged_replica` passed 4 of 4 runs before the changes to encoding, placement and stripes, and 2 of 11 with some or all of them, on a busy machine.

**Cause.** `wait-healthy --encoded` starts both encoders. If the standard one is first, the chunks get its parity too, and the test waits for a number of replica files that omits those six.
Each of three examined failures had them. Why the standard encoder now wins more often was not found.

**Fix.** The test disables standard parity. Its assertions are unchanged, and it passed 7 of 7 runs.
