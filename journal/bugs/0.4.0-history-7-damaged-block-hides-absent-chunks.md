# With k members, one damaged block made every absent chunk unreadable

**Found by** a model that checked recorded histories. It was a known issue of 0.4.0.

**How it showed.** Six servers of an RS(6,6) stripe were lost, and one bit of another member was flipped. No range of the absent chunks was readable.

**Cause.** A degraded read needs k + 1 members, and a rebuild installed only a chunk that matched its committed CRC.

**Fix.** From its second attempt on, a rebuild may store a partial replica, as a copy does. Its inputs must agree with their committed CRCs, and each decoded block is checked by computing a member from it.
Later attempts only update that replica.

**Options.** A degraded read from k members would need the CRCs of all members in each token, and would keep no byte when another member fails.

**Test.** `AbsentMemberTest.DamagedBlockOfAStripeWithoutMarginHidesNoOtherBlock`.

**Cost.** Each later attempt reads the partial replica again, at intervals of up to 10 min.
