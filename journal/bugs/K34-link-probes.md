# One team could hold all link probes

**Found.** A review of the methods that are exempt from admission control; a simulated scenario then showed the only probe of a second team
being refused.

**Cause.** The limit of 1,024 waiting probes was shared by all teams.

**Fix.** A team may have half of the waiting probes that the others leave, as for write credits.

**Test.** The test of the probe limit in `client_traffic_limiter_test.cc` now also sends a probe of a second team.

**Cost.** A single team can have 512 waiting probes instead of 1,024.
