# `status` reported outages and damage after a restore

**Found by** models that tested the operator's tools (`frozen_status_reports_running_servers_as_suspect.py`, and a lead).

**How it showed.** A frozen cluster that served reads reported every chunkserver as suspect, every rack as down and every chunk as unavailable. After the acceptance,
or any start of all chunkservers, it reported unavailable data until the disks were reconciled. Replicas that the lost history had moved were then "18 damaged replicas found".

**Cause.** A server with a stamp of the lost history counted as unreachable. A disk that awaited reconciliation counted like a silent one. The count of bad
replicas includes missing ones, but its label did not.

**Fix.** A frozen leader, which sends no commands anyway, counts such a server as live. Its chunks, and those with a good replica only on reconciling disks, are
under-replicated and have no assured rack, but are not unavailable. The label is "damaged or missing".

**Tests.** `ReportTest.FrozenClusterReportsRunningServersAsLiveAndAssuresNoChunk` and `ChunksOfReconcilingDisksAreNeitherUnavailableNorAssured` failed before the fix.
