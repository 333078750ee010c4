# A client that should wait was refused by its own backlog limit

**Found by** a model that traced a failure of the archive benchmark in CI.

**Symptom.** A client with `fails_fast_on_overload` cleared, such as every command, got `kOverloaded` at once when it started operations faster than they completed.

**Cause.** Two lists named the mechanisms that refuse early. `DisableEarlyRefusals()` had all ten; the constructor had only the retry budget and the two admitters.

**Fix.** The constructor calls that function. The archive benchmark's own call is gone.

**Cost.** Such a client no longer bounds its number of pending operations; its program must.

**Test.** `RequestAdmissionTest.ClientThatDoesNotFailFastIsNotRefusedForItsOwnBacklog`.
