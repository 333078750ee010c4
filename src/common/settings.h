#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include <absl/status/status.h>

#include "common/clock.h"
#include "common/constants.h"

namespace rackfs {

// Maps dotted keys such as "liveness.dead_timeout" to the fields of settings structs. Each
// component declares its own struct, whose Register() method adds its fields. If several fields are
// registered under one key, SetValue() sets all of them.
//
// Lifetime: the registered fields must outlive the registry.
class SettingsRegistry {
 public:
  struct Setting {
    std::string description;
    std::function<absl::Status(const std::string& text)> parse_value;
    std::function<std::string()> format_value;
  };

  // Durations and rates must be positive. Sizes and counts must lie in [minimum, maximum].
  void AddDuration(const std::string& key, Duration* field, const std::string& description);
  void AddRate(const std::string& key, uint64_t* bytes_per_second, const std::string& description);
  void AddSize(const std::string& key, uint64_t* field, uint64_t minimum, uint64_t maximum,
               const std::string& description);
  void AddCount(const std::string& key, uint64_t* field, uint64_t minimum, uint64_t maximum,
                const std::string& description);
  void AddFraction(const std::string& key, double* field, const std::string& description);
  void AddFlag(const std::string& key, bool* field, const std::string& description);

  // Parses `text` into the field of `key`. Returns InvalidArgument for an unknown key or value.
  absl::Status SetValue(const std::string& key, const std::string& text) const;

  const std::map<std::string, Setting>& GetSettings() const { return settings_; }

 private:
  void AddSetting(const std::string& key, Setting setting);

  std::map<std::string, Setting> settings_;
};

// Capacities of the hardware in bytes per second, from which the background caps follow.
struct BandwidthSettings {
  uint64_t host_bandwidth = 125'000'000;
  uint64_t rack_bandwidth = 1'250'000'000;
  uint64_t disk_bandwidth = 150'000'000;

  void Register(SettingsRegistry& registry);
};

}  // namespace rackfs
