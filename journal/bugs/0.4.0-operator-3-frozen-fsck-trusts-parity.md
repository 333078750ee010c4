# `fsck` of a frozen cluster called deleted cold files recoverable

**Found** by a model that followed the operator's manual. No replica was left on any disk, and `fsck` exited with 0.

**Cause.** Frozen masters derived `parity_state` from their restored records. One dead server made it `DECODABLE`, and the client did not decode.

**Fix.** Frozen masters leave the state unexamined in a report, so every client, also one of 0.4.0, has to decode the range. That costs reads during a freeze.

**Test.** `FrozenMastersDoNotVouchForDeletedMembers`.
