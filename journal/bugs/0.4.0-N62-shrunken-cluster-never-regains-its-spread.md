# A shrunken cluster never regained the spread of its stripes

**Found by** a model that collected the limits in the manual.

**How it showed.** After six racks of three were drained down to three, five members of one stripe stayed on one server set, and `wait-healthy --encoded` could not succeed.

**Cause.** The 27 server sets have room for 54 members, the stripe had 66, and the log could not divide a stripe.

**Fix.** At feature level 5, such a stripe is replaced by as few narrower ones as the shape allows, which are committed together. Moves then spread them.

**Options.** Removing the stripe and encoding its members again would also work at level 4, but leaves them without parity meanwhile.

**Test.** `SpreadRetentionTest.StripeThatIsTooWideForAShrunkenClusterIsDivided`.

**Cost.** One more encoding of those members, and two parity members for each further stripe.
