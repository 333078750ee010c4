# A stripe was not spread while a member listed a dead replica

**Found by** the audit, in three of six runs. No release has it.

**How it showed.** After two disks were lost and replaced, `status` of an idle, healthy cluster said that encoded data survives two servers instead of three. `wait-healthy --encoded` waited for a day.
Likewise, after a zone had been given up and returned with empty disks, `status` claimed three zones while all good replicas were in two.

**Cause.** A repaired chunk lists its dead replica until `liveness.dead_replica_retention`. The spreader skipped every stripe with such a member, and the assessment planned no move for one. The zones' spreader counted the zone of the dead replica.

**Fix.** All three ignore dead replicas, as the assessment already did for single copies. Moving only the other members was rejected, because two repaired members can conflict with each other.

**Tests.** `StripeSpreadTest.StripesAreSpreadWhileTheyListDeadReplicas` and `ZoneTest.ChunksAreSpreadOverAZoneThatReturnsWithEmptyDisks` fail without the fix. The audit's reproduction now ends after 14 s.
