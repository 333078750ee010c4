# A team could hide read-only snapshots from their charge

**Found by** a model that read the bound on unscanned snapshots. Unit tests then reproduced both ways, with a charge of zero.

**Causes.** A scan is not atomic. A team could copy one snapshot after another to a path that the scan had yet to visit, and purge each copy afterwards, so that all bytes looked shared with live files.
Also, bytes that several snapshots keep are charged to one of them. The removal of that one left them all uncharged until the next scan. Either could be repeated to add a quota with every scan or two.

**Fix.** The live files and the trash can account for at most twice the quota in one scan, or their size at its start if that is more. The charge of a removed snapshot passes to the remaining ones, also if a running scan has just computed it.

**Tests.** `SnapshotChargeTest`: `TemporaryCopiesHideAtMostTwiceTheQuota`, `RemovalOfTheChargedSnapshotChargesThoseThatShareItsBytes` and `RemovalDuringAScanChargesTheSnapshotsThatShareItsBytes`.

**Cost.** A removed snapshot frees its quota only after the next scan, unless it was the last one. A team whose files and trash change near twice its quota can be overcharged for one scan.
A command now has the charges of all snapshots of its team, up to 4,096.
