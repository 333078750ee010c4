# Moves crowded a replaced stripe that the latest backup needed

**Found by** a model that tested deletions, backups and restores.

**How it showed.** After a backup, a purge replaced a cold stripe. Drains then put up to 9 of its 18 members into a rack whose limit is 3, and the rebalancer alone up to 6.
With the masters and that rack lost, the restored backup lost unchanged files. Nothing had warned of it. Release 0.4.0 has the bug.

**Cause.** The holds kept the members of the replaced stripe, but not the stripe. A held member was in no stripe and moved without limits, and the others regarded only their new stripe. Standard stripes had the same gap.

**Fix.** A replaced or removed stripe is *retired* until the hold of its parity ends. Drains, moves and trims keep its limits, and repairs and rebuilds prefer them after those of the current stripe.
If the only positions that it allows have the parity of the new stripe, that parity moves first. No command depends on a retired stripe, so level 4 has them too, but only a snapshot of level 5 stores them.

**Rejected.**

| Rule | Why not |
|---|---|
| No replacement of a stripe that the backup contains | Each later backup contains it too |
| Three copies for held members | 14 more chunks for one vacancy in a stripe of 18, when space is short. It needs level 5 |
| A held member does not move | Every drain would wait for the next backup, and at level 4 the remaining members are not held |

**Why the simulator missed it.** `--check-margins` measures only the newest state, for referenced chunks. It would have to measure the stripes of a backup on the current disks, and to take backups during the load. `BackupStripeTest` now does both.

**Tests.** `StripeReleaseTest.DrainsKeepTheLimitsOfTheReplacedColdStripeOfTheBackup`, `DrainsKeepTheSpreadOfTheReplacedStandardStripeOfTheBackup` and `ColdStripeTest.ReplacedStripeIsRetiredWhileItsParityIsHeld`.

**Cost.** No disk space. By the sizes of its structures, a retired stripe takes about 50 bytes of each master's memory for each member. A drain waits for the next backup if no disk suits both stripes.

**Still open.** At level 4, a master that has loaded a snapshot since the replacement does not know the stripe.
