# `raise-feature-level 3` deleted the chunks of a master with a stalled disk

**Found by** a model that tested [the chunks that are kept for an absent master](operator-15-survivor-loses-compacted-file.md).

**How it showed.** `recover` from that master had lost a file that was compacted just after the stall.

**Cause.** Level 3 relies on holds in the log, which earlier compactions lack, and the raise required only an answer from each master.

**Fix.** The raise waits up to a second for every master to store the last compaction, and otherwise names the master.
Keeping the chunks beyond the raise was rejected, because purges and drains at level 3 would then wait for an absent master.

**Cost.** A master that is behind must catch up or be replaced first. By the code, a compaction that commits between the check and the raise is still exposed if a master fails in that interval.

**Test.** `RaiseToLevel3WaitsForAMasterThatMissedACompaction`.
