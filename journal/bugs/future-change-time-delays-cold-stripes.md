# A change time in the future kept a team's last chunks from becoming cold

**Found** by seed 21090 of `rackfs_simulate --variant cold`, which ended with bytes left to encode.

**Cause.** A change time is an upper bound, and one master's clock was 98 minutes ahead for three seconds. The scan gave files with a later time an age of zero, so their team counted as growing until that time,
and its narrow stripes waited. Only `wait-healthy --encoded` would have started them.

**Fix.** A file counts as recent only if its change time is within the quiet period, before or after the present. The age of `--after` still counts from the change time.

**Test.** `ColdEncodingTest.NarrowStripeDoesNotWaitForAChangeTimeFarInTheFuture`.
