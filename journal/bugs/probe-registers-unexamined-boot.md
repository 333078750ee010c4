# A probe registered a chunkserver whose release was too old

**Found by** `test_level_is_raised_only_after_the_last_server_is_upgraded`, which failed once.

**How it showed.** A chunkserver returned to 0.2.0 at level 3, within 0.1 s. The leader logged its refusal only a minute later, right after it had declared the server dead.

**Cause.** Only a heartbeat has the feature level of a boot. A probe of the previous boot reached the new one, and registered it without that check. Its heartbeats then
matched the registration, so nothing examined them until the failure timeout. This is inferred from the end of the log and from the code; the rest of that log was not kept.

**Wrong guess.** The lifetime of an examination, which is also one minute.

**Fix.** An examination registers only the boot whose heartbeat asked for it, or the one that is registered already.

**Test.** `RegistrationTest.ProbeRegistersNoBootWithoutAHeartbeat` failed before the fix.

**Cost.** Such a restart is registered after its first heartbeat, like any other.
