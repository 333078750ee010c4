# A purge of other files left a cold file without parity

**Found by** a model that tested the stripes, and one that followed the leads of the design review (leads-3, leads-11).

**How it showed.** Five of six files of a cold stripe were purged, and three servers then destroyed the sixth. The return to the standard class had the same gap, and stopped while 4,096 other chunks lacked parity.

**Cause.** The members got three copies, their stripe was removed, and only a later pass encoded them. The limit of 4,096 only bounded that gap.

**Fix.** A regrouping encodes its new stripes first, and [commits them together](../stripe-release.md). The last members of a stripe stay cold. A chunk that becomes standard gets its standard stripe before the cold one goes, so the limit is gone.

**Rejected.** The design lists the options.

**Test.** `StripeReleaseTest.LastFileOfAColdStripeStaysCold`, `RegroupingDividesAStripeWithoutAGap`, `FailoverDuringARegroupingKeepsTheOldStripes`, `NamingOfZonesDividesStripesWithoutAGap` and `ReturnToTheStandardClassHasNoGapAndDoesNotWaitForTheInterval` failed before the fix.

**Cost.** Narrow stripes take up to seven times their data. Level 4 has no atomic commit, so it narrows sparse stripes instead of merging them. It still divides a stripe that no longer fits the code, and a failure between those commits leaves a gap.
