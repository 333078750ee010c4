# A rebuild stayed on a slow member

**Found by** a model that followed up the leads of other tests. With one member at 10 Mbit/s, three chunks were not rebuilt after 107 s.

**Cause.** A rebuild took the first k members whose last fetch had not failed, and a slow fetch succeeds. The retry of an ordinary copy could likewise choose the same source.

**Fix.** The first attempt, which lists no spare source, fails once [a source proves slow](../slow-sources.md). Later ones replace the member. The retry of a copy prefers another source. A first attempt that fails loses what it has fetched.

**Test.** `SlowSourceTest.RebuildLeavesAMember` and `RepairLeavesItsSource`. The original script ended after 15 s, of which 5 s are the dead timeout.
