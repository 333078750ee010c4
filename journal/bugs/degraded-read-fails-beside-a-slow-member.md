# A degraded read failed beside one slow member

**Found by** a model that recorded histories under faults. With one server down and another at 400 kbit/s, a read of 16 MiB failed after over a minute, although ten members were healthy.

**Cause.** Every decoder took the first k + 1 members, and waited for each until the client's deadline. It remembered a failure only within one request.

**Fix.** A decoder [leaves a slow source](../slow-sources.md) for a spare member, remembers it, and tells the client, which tells the other decoders. The client leaves a slow decoder.

**Test.** `SlowSourceTest.DegradedReadLeavesAMember`, with four faults. The original script read its data in 1.5 s.
