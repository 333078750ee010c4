# At 1.25 times a link's capacity, admitted requests had a p99 above 2 s

**Found by** a review of the tests of 0.4.0 ([N83](0.4.0-N83-tests-that-passed-for-one-schedule.md)): 1.8 to 2.6 s in twelve simulated schedules.

**Cause.** The first refusal needed 1.75 times the limit for 3 s, and the queue kept growing meanwhile.

**Fix.** A server's limit applies as soon as a request of the team is 1.3 s late, and its allowance is at most a second of the link. Twelve seeds now give 1.12 to 1.36 s.

**Test.** `ExcessIsRefusedIfOneLinkLimitsManyDisks` has its limit of 2 s again, and the expected failure is gone.
Of 72 runs of both overload tests, with twelve seeds and three factors, one still fails: seed 8 at five times the link has a p99 of 2.0002 s and a refusal after 1.4 s.
