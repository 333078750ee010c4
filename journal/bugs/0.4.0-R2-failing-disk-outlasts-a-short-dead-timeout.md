# A disk that returned `EIO` outlasted a short dead timeout

**Found by** a run of a further workload with a short `liveness.dead_timeout`.

**Cause.** The chunkserver declared a disk failed after twelve of its stall timeouts, and did not know the dead timeout. With the defaults, that is 60 s against five minutes.

**Fix.** The reply to a heartbeat carries the dead timeout, and the shorter time applies. Nothing changes with the defaults.

**Test.** `DiskHealthTest.DiskWithErrorsIsReplacedAfterAShortDeadTimeout`. Before the fix, the simulated repair ended after six dead timeouts of 10 s.
