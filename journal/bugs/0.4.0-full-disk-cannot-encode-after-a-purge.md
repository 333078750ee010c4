# A full cluster could not encode in the space that a purge had freed (partly open)

**Found by** a model that tested the rule for leaving a stripe.

**How it showed.** In two of seven runs of its script, over 20 files stayed without parity after the purge of one.

**Cause.** The encoder stores both parity members on its own disk first. The purge freed one chunk on most disks, so each job failed with `disk is full`.

**Fix.** Like a compaction, the encoder may use half of the reserve.

**Test.** `StripeReleaseTest.DiskWithOneFreedChunkCanEncodeBothParityMembers`.

**Still open.** The script still failed in two of three runs, with 1 and 8 files instead of over 20. The members were encoded in two narrower stripes, whose parity used up the freed space.
The likely reason is that the shape of new stripes counts only the writable servers. The encoder's disk also still needs two chunks beside half of its reserve.
`purge_in_a_full_cluster_removes_parity_for_ever` now fills the disks further, and showed that in three of three runs.

**Failed attempt.** Choosing the parity disk with the most space as the encoder left 8 to 31 files without parity in four of four runs, and the old choice up to 30 in two of four. Nine freed replicas on nine disks cannot
take the parity of the narrower stripes that those disks allow, and new writes may take that space at once. Removing no stripe would close the gap, but a purge would then never make a full cluster writable.
