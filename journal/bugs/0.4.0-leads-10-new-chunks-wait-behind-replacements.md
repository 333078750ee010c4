# New chunks waited for parity behind all replacements

**Found by** a model that followed the leads of the design review.

**How it showed.** After a purge in many stripes, a new file had no parity for over 90 s, with a `parity.interval` of 5 s.

**Cause.** A complete pass waited for a job slot for each replacement, and planned the new chunks only afterwards.

**Fix.** While a replacement waits, the pass plans and starts the chunks without parity whenever they are due. A quarter of the job slots is only for them: without that, the new file still waited for a running replacement, for 34 s in all.

**Rejected.** A second loop: both would compete for slots and plan the same chunks, and new chunks could no longer fill replaced stripes.

**Test.** `StripeReleaseTest.NewChunkGetsParityBeforeTheWaitingReplacements` failed before the fix.

**Cost.** Replacements and cold stripes get at most three quarters of the slots, and none while new chunks need that many.
