# `wait-healthy` allowed a restart that stopped the masters or all writes

**Found** by models that followed the operator's manual and the leads of other testers (operator-8, followup-11).

**Cause.** It asked for one spare master and one spare rack, although a rack can hold two masters, or be the last writable one of the second zone.

**Fix.** It removes each rack in turn, and requires a majority of the masters and enough writable racks and zones. `status` asks the same of each zone, and warns (followup-12).

**Test.** `RequiresAMajorityOfMastersOutsideEachRack`, `RequiresTwoWritableZonesWithoutEachRack` and `WarnsOfZonesThatWritesNeed`.
