# Chunks of restarted servers were reported as unavailable

**Found** by a model that tested limits. Reads succeeded while the servers waited for their registration.

**Cause.** A disk counted as reconciling only once its new boot was registered.

**Fix.** It does from the first heartbeat of that boot. Its chunks are then neither assured nor unavailable.

**Test.** `ChunksOfServersThatAwaitTheirRegistrationAreNotUnavailable`.
