#include "master/control/control_settings.h"

namespace rackfs {

void ControlSettings::Register(SettingsRegistry& registry) {
  registry.AddDuration("liveness.suspect_timeout", &suspect_timeout,
                       "Time without a heartbeat after which a chunkserver receives no new chunks. "
                       "At most three quarters of liveness.dead_timeout.");
  registry.AddDuration("liveness.dead_timeout", &dead_timeout,
                       "Time without a heartbeat at a majority of the masters after which a "
                       "chunkserver is dead and its replicas are replaced.");
  registry.AddDuration("liveness.dead_replica_retention", &dead_replica_retention,
                       "Time for which the replaced replicas of a dead chunkserver or failed disk "
                       "stay in the chunk table, so that they count again if it returns.");
  registry.AddFraction("liveness.mass_silence_fraction", &mass_silence_fraction,
                       "Fraction of all chunkservers that must be silent, apart from the worst "
                       "rack, to restrict repair to chunks with one replica.");
  registry.AddDuration("liveness.mass_silence_hold", &mass_silence_hold,
                       "Time, after liveness.dead_timeout, for which mass silence restricts "
                       "repair.");
  registry.AddDuration(
      "liveness.zone_timeout", &zone_timeout,
      "Replaces liveness.dead_timeout for the chunkservers of a zone that is down.");
  registry.AddCount("placement.scatter_width", &scatter_width, 0, 1'000'000,
                    "Approximate number of disks with which one disk shares chunks. A higher value "
                    "speeds up repair; a lower one makes loss from simultaneous failures rarer. "
                    "Zero selects 200 for up to 3,600 disks, decreasing to 60 at 12,000.");
  registry.AddDuration(
      "gc.deletion_delay", &deletion_delay,
      "Time between the commit of a replica's deletion and its removal from disk.");
  registry.AddDuration("scrub.period", &scrub_period,
                       "Time within which every replica is read and verified.");
  registry.AddRate("scrub.min_rate", &scrub_min_rate,
                   "Least mean rate at which a disk is scrubbed. A disk that holds too little data "
                   "for this rate is verified more often than scrub.period requires.");
  registry.AddFlag(
      "repair.trust_legacy_replicas", &trust_legacy_replicas,
      "Lets reads, repair and compaction use a replica file that has lost checksums "
      "although its chunk is from before feature level 3. Set it only if no disk holds "
      "files of another cluster.");
  registry.AddFlag("chunkserver.enable_pacing", &enable_pacing,
                   "Enforces the rates of repair and scrub requests and the 25% cap. Disable it "
                   "only as the control of a test.");
}

}  // namespace rackfs
