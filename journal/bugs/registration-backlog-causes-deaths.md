# A slow mass restart caused deaths and a change of leader

**Found.** In the scale benchmark on a machine without idle cores, leaders declared live servers dead and were replaced. Silence could not explain the deaths, because a master counts only the
time for which it has listened. Reading the other conditions gave the first cause, and its test showed the second.

**Cause.** A server whose heartbeats come from an unregistered boot is declared dead after the failure timeout, because that boot may have been refused. The time in the leader's own queue of
registrations counted too.

Meanwhile the leader compared its connectivity with that of the other masters. Only the leader had connections from before the restart, so only its probes failed, and it handed over.

**Fix.** The wait for other registrations does not count. A probe that fails as unavailable is repeated once, within the same deadline.

A leader whose event loop gets no CPU time for an election timeout is still replaced, as it must be. That is a requirement on the hardware, which the installation guide now states.

**Test.** `MassRestartTest.WaitForTheRegistrationCausesNoDeathOrHandover`, which fails without either change.
