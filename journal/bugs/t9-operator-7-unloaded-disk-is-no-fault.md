# A disk that has never loaded is no fault

**Found by** a model that tested the operator's tools. An added disk whose mount was missing appeared neither in `status` nor in the alerts.

**Cause.** The leader listed the faults of registered disks only, and a disk is registered once it has loaded. Heartbeats had only the checksums of failed paths.

**Fix.** A heartbeat also names its first eight failed paths, and the leader reports those without a disk record as `failed`.

**Test.** `AddedDiskThatHasNeverLoadedIsAFault`.

**Cost.** One heartbeat field, which earlier masters ignore. Beyond eight failed paths on a server, such a disk appears only once others are repaired or removed from its configuration.
