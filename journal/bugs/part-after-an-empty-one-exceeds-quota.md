# An S3 part above the quota was acknowledged after an empty attempt

**Found by** a model that tested the clients with random overlapping attempts: 22 times in about 7,000, one that exceeded the quota got 200. The completion still checked the quota.

**Cause.** A repetition is charged as trash, and its growth is checked by the discard that frees the bytes of its predecessor. If an empty attempt had replaced that one meanwhile, no bytes were freed.

**Fix.** The discard of any part that holds the quota passes it on, with that check.

**Test.** `QuotaChargeTest.DuplicatePartThatReplacesAnEmptyOneNeedsQuota`. The tester's script then found none in 7,711 attempts.
