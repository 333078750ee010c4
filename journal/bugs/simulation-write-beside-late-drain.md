# A simulated write was refused beside a late drain (open)

**Found by** a run of 5,000 new seeds at e31aeb8, of which only `rackfs_simulate --seed 943979` failed.

**How it showed.** An upload of the final verification got "too few racks have free space" 0.54 s after the faults had ended. No data was reported lost.

**Probable cause,** from the log alone. One of the four racks had a full disk until the faults ended, and a drain of the fault injector took effect on a second one
0.47 s later. The verification does not wait for that drain, or for the masters to hear that the disk has space again. No fix was tried.
