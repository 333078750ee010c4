# Repeated small bursts bypassed request admission

**Found by** a model that tested flow control. 32 clients that started six reads at a time, at twice the capacity, had under 1% refused and a median wait of 14 s. 0.4.0 has it.

**Cause.** Any group of about five starts was a burst, and raised the exempt backlog to all that was pending.

**Fix.** A group is a burst only if it is two thirds of the client's backlog, or follows such a group within 0.5 s. A client has no bursts for 10 s after one of its requests has failed.

**Remains.** A client whose groups never overlap is still exempt, so with many such clients the latency rises to the interval between their groups.

**Tests.** `RequestAdmissionTest.OverloadInSmallGroupsIsRefused`, `BurstDetectorTest.GroupsThatOnlyAddToABacklogAreNoBurst`.
