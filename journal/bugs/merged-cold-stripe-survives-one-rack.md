# After a merge of cold stripes, `status` stated one rack instead of two

**Found by** a model that tested the stripes, as an unconfirmed lead.

**How it showed.** `status` said "any 1 rack", although the code and the positions allowed two.

**Cause.** A merge gives some members three copies, which they keep until the next backup. The lower bound charges a third of such a member to each of its racks, so two racks with three single copies each appeared to destroy more than six members.

**Fix.** A second bound, for up to two failures, ignores the members with three copies.

**Test.** `FailureToleranceTest.MembersWithThreeCopiesDoNotLowerTheCountOfTwoRacks` has such a layout. The comparison with an exhaustive search shows that the bound never overstates.

**Cost.** None, unless the first bound is below two.
