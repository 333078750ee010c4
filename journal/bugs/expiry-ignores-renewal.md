# A session expired after its renewal

**Found.** A model that reviewed the [split of large expiries](masters-9-session-expiry.md) saw it in the code. In the simulation, four paused clients
resumed when the first session had expired, and all four lost their sessions and unfinished uploads.

**Cause.** The leader chose the idle sessions once, and then ended them in several commands without looking at later renewals.

**Fix.** Each command omits the sessions that were renewed meanwhile. A freeze still ends all. The sealing of idle chunks had the same pattern, and now
looks at later reports of slow writes; that part has no test.

**Test.** `SessionEndTest.RenewalDuringTheExpiryOfOtherSessionsKeepsASession`.

**Limits.** A renewal that follows the proposal of the command is too late, as before.
