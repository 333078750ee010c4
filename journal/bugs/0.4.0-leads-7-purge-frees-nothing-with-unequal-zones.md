# With unequal zones, a purge freed no space

**Found by** a model that followed the leads of the design review.

**How it showed.** Two small zones were full. A purge of a third of the data deleted no chunk, and all writes stayed refused.

**Cause.** The free space of the large zone kept the cluster from counting as nearly full, so stripes were left to the encoder, which needs two writable zones.

**Fix.** The writable space follows the rules for zones, and the [last resort](../stripe-release.md) starts under the same condition that refuses writes.

**Rejected.** Only the zone-aware fraction: it would have removed every stripe with a vacancy.

**Test.** `StripeReleaseTest.PurgeMakesRoomWhileOnlyOneZoneHasSpace` failed before the fix.

**Cost.** None beyond that of the last resort.
