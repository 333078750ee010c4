# Surplus replicas kept a cluster full after a rack had returned

**Symptom.** In a cluster that was 90% full, the repair of one of eight racks filled the others. When the rack returned, writes failed for
`gc.deletion_delay` (15 minutes), with the advice to add chunkservers.

**Cause.** The trims came at once, but their replicas waited for the same delay as deleted data.

| Option | Result |
|---|---|
| Repair leaves space for writes | Rejected. New data would take the space of a third copy, and the repair bound would not hold although there is space |
| Shorten the delay only while writes are refused | Rejected. It ends when three racks have some space, so writes would fail again whenever they have used that |
| Shorten it for trimmed replicas on disks that are full or 90% used | Chosen, with 3 s |

The delay protects a rollback of the masters. A trimmed replica belongs to a chunk that keeps three verified ones, so an older state still finds the replicas that did not move.
Deleted chunks and orphans keep the whole delay. Writes still fail during the outage if repair needs all the space.

`ReturningRackTest` in `tests/simulation/repair/full_cluster_test.cc` covers both delays.
