# New chunks waited for parity behind all replacements that client load had paused

**Found by** a model that tested background work. Replacements started while the cluster was idle, and clients then used over 35% of the disks. New chunks waited 152 s instead of 35 s.

**Cause.** Under load the job limit falls 24-fold, and the oldest jobs kept the slots. The reserved quarter of the slots is then empty.

**Fix.** The jobs for new chunks precede all others, and count only each other when they ask for a slot. A job that a later leader resumes keeps that rank.

**Test.** `StripeReleaseTest.NewChunkGetsParityBeforeTheReplacementsThatClientLoadHasPaused`.

**Cost.** While new chunks take all slots, a running replacement or cold stripe pauses, and keeps the space of its partial parity for longer. Its members keep their old protection.
