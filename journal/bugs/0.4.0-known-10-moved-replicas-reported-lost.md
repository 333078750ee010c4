# `fsck --deep` called moved replicas lost

**Found** by a model that tried the known issues, by pausing the command during a drain.

**Cause.** It took "no such replica" as final. That held only while every deletion waited longer than a token lives.

**Fix.** After a refusal it looks the extent up again, and repeats the batch if the disk is no longer listed. A replica that is listed before and after its refusal was not deleted in between.

**Test.** `DeepCheckFollowsReplicasThatMoveDuringAPause`.
