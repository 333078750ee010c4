# One slow clock revived expired tokens

**Found by** reading the code; models that tested the masters and the gateway reproduced it (`slow_clock_revives_expired_token.py`,
`known_k32_slow_clock_revives_tokens.py`).

**How it showed.** With one of three masters down and one clock an hour slow, a revoked key read on with tokens that had expired.

**Cause.** Tokens were issued and checked by the median of the known clocks, which of two is the slower.

**First attempt.** The fix of [the stale sample](masters-4-stale-clock-sample.md) cured the first script, in which the masters had once agreed. In
the second they start with the wrong clock, and cannot know which of the two is right.

**Rejected.** Using the later clock only moves the fault: a fast clock then issues tokens that outlive their lifetime. Issuing by the earlier and
checking by the later makes every token expire at once, which stops all reads.

**Fix.** A token has two expiries, by the earliest and by the latest time that the clocks allow, and heartbeat replies carry both times. Either
ends it. One of the two is the true time, so a wrong clock can only end a token early, and the client then fetches another.

**Cost.** Seven bytes in each token. Chunkservers of earlier releases check only the first expiry.

**Test.** `WrongClockTest.SlowClockAtTheStartDoesNotReviveExpiredTokens` failed before the fix.
