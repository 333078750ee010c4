# Every attempt at a read from a very slow disk expired

**Found by** a model that fixed [the log](t8-core-1-unreadable-last-record.md), whose change altered the schedule of a test.

**How it showed.** The only good replica was on a disk that took 2 s for each access. Two reads failed after a minute each.

**Cause.** A call expires after 5 s unless earlier successful reads were slow. An expired attempt did not lengthen the next.

**Fix.** A reader doubles the timeout of its calls after each expired attempt, up to four times the initial one, until an attempt succeeds.

**Cost.** Such a repetition can wait up to 20 s instead of 5 s for a stalled disk. Hedges and the client's timeout are unchanged.

**Test.** `SalvageTest.ShortReplicaWithOtherContentIsNotServedBesideAGoodOne` failed in that schedule before the fix.
`ExtentReaderTest.ReadThatOutlastsTheInitialCallTimeoutSucceeds` fails without it, and needs no particular schedule.
