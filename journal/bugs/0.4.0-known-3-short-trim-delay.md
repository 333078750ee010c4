# Nearly full disks deleted the spare copies of a cold chunk after 3 s

**Found by** a model that ran the known bugs (N99).

**How it showed.** At 91% use, a rollback of the masters by 15 s and one lost server lost a cold file.

**Cause.** The short delay for surplus replicas also applied to a reduction, which leaves one replica whose stripe an older state does not know.

**Fix.** It applies to a single copy only if its stripe is older than `gc.deletion_delay`.

**Rejected.** The full delay for every single copy: the moves that make room on a full disk would wait for it without any gain.

**Test.** `StripeReleaseTest.NearlyFullDisksKeepTheCopiesOfANewStripeForTheDeletionDelay` failed before the fix.

**Cost.** A conversion on nearly full disks frees its space up to `gc.deletion_delay` later.
