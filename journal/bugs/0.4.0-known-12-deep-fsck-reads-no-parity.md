# `fsck --deep` read no parity

**Found** by a model that tried the known issues (known-12, N21). It reported nothing with all six parity files damaged.

**Cause.** Tokens existed only for the extents of files. An [earlier fix](fsck-unread-parity.md) changed only the text.

**Fix.** The query `LocateStripe` returns the members that no file uses, and the client verifies them like replicas, once for each stripe. Parity encodes the data of several teams, so only the administrator may ask; the report of any other key says that parity was not read. A deep check of one small file now reads the whole parity of its stripe.

**Test.** `DeepCheckFindsDamagedParity` and `test_deep_fsck_reads_parity_only_for_the_administrator`.
