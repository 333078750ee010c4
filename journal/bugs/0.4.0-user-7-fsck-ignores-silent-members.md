# `fsck` called a cold file intact whose stripe had no spare member

**Found** by models that piloted an archive and followed the operator's manual (user-7, operator-6).

**Cause.** `IsImpaired` counted a member until its server was declared dead, which takes up to a day in a zone outage.

**Fix.** One predicate, `IsPresent`, decides for the replicas of a file and for the members of its stripe: good, on a reconciled and healthy disk of a server that answers. The suggested `ListResponsiveDisks` would have counted unreconciled disks.

**Test.** `SilentParityMembersCountAsAbsentInEveryReport`.
