# A concatenation made every snapshot of the masters unloadable

**Found by** a model that tested the core (`concatenation_makes_master_snapshots_unloadable.py`).

**How it showed.** A team without a quota held 2,047 sparse files of 1 PiB, and paused between two steps of a concatenation. A snapshot or backup from that moment could not be loaded,
so after a restart all masters were damaged, and neither `recover` nor `restore` helped.

**Cause.** A step offsets its growth by the parts that only the final step releases, also in the check of the team's 2 EiB. The loader treated that limit as an invariant.

**Fix.** The loader only checks that its sums cannot overflow, which allows just under 4 EiB. That also opens such states of 0.4.0, and covers the copy for a hold, whose check is separate from that of the write.
At level 5 the step is refused.

**Remains.** At level 4, a team might repeat such steps until it has 4 EiB; that was not tried. `backup`, `restore` and `recover` verify checksums but do not load the state, so they would not notice another mismatch of this kind.

**Tests.** `TeamLimitTest`.
