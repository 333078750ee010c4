# Large requests were not refused under overload

**Found by** a model that tested the limits. Appends of 64 MiB at 1.5 times the uplinks' capacity waited for 24 to 33 s, and at most 3 of 50 were refused.

**Cause.** `RequestBacklog` counted requests, admitted at least seven writes, and forgot each after 5 s. A read above 16 MiB was a stream, and a shorter one counted only for its first window.
A client also proceeded without admission once the answers took 300 ms, so a full link ended all refusals.

**Fix.** [Admission by bytes](../admission-by-bytes.md). In two runs of the original script, 21 of 47 and 23 of 46 appends were refused within 0.08 s, and the longest wait was 3.1 and 3.9 s.

**Tests.** `LargeRequestTest`, `OverloadIsRefusedWhileTheAnswersAreLate`, and `RequestBacklogTest.LargeRequest*`.
