# A simulated write was refused beside a late drain

**Found by** a run of 5,000 new seeds at e31aeb8, of which only `rackfs_simulate --seed 943979` failed.

**How it showed.** An upload of the final verification got "too few racks have free space" 0.54 s after the faults had ended. No data was lost.

**Cause.** The simulator's, because the refusal was right. One of the four racks had a full disk until the faults ended, and a drain of the fault injector took
effect on a second one 0.47 s later, after the probe write had succeeded.

**Fix.** A verification that uploads files first waits until every drain is cancelled, and until 5 s after the last full disk got space. A scenario with only
drains, full disks and leader kills showed that the first wait is not enough, because the masters can also learn of a full disk after the probe:

| Wait | Seed 943979 | Failed seeds of that scenario |
|---|---|---|
| None | Fails | 6 of 400 |
| For drains | Passes | 5 of 3,000 |
| For drains and disk reports | Passes | 0 of 3,000 |

**Test.** `SimulationTest.VerificationOutlastsLateDrainsAndFullDisks` runs four seeds of that scenario that failed without the fix. Which seeds reach the race
changes with the revision; about one in 70 does.
