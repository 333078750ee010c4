#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/settings.h"

namespace rackfs {

struct ControlSettings {
  Duration dead_timeout = 5min;
  double mass_silence_fraction = 0.2;
  Duration mass_silence_hold = 30min;
  uint64_t scatter_width = 200;
  Duration deletion_delay = 1h;
  Duration scrub_period = 7 * 24h;

  void Register(SettingsRegistry& registry);
};

}  // namespace rackfs
