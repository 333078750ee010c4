#include "master/live_settings.h"

#include <algorithm>
#include <array>
#include <string_view>

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

// The settings that only masters use, and that they read at each use.
constexpr auto kLiveKeys = std::to_array<std::string_view>({
    "chunk.idle_timeout",
    "compaction.interval",
    "gc.deletion_delay",
    "liveness.dead_replica_retention",
    "liveness.dead_timeout",
    "liveness.mass_silence_fraction",
    "liveness.mass_silence_hold",
    "liveness.suspect_timeout",
    "liveness.zone_timeout",
    "metadata.budget",
    "metadata.team_share",
    "quota.overhead_allowance",
    "repair.trust_legacy_replicas",
    "scrub.min_rate",
    "scrub.period",
    "security.token_lifetime",
    "staging.lifetime",
    "trash.lifetime",
});

absl::Status CheckLiveKey(const std::string& key) {
  if (std::ranges::find(kLiveKeys, key) != kLiveKeys.end()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "\"%.100s\" is not a setting that `rackfs settings show` lists; the others are changed in "
      "the configuration files",
      key));
}

// Beyond these bounds a running cluster would stop its writes, or times would overflow.
absl::Status CheckDurationBounds(const proto::LoggedSettings::Entry& entry) {
  constexpr Duration kMinDuration = 1s;
  constexpr Duration kMaxDuration = 3650 * 24h;
  const absl::StatusOr<Duration> value = ParseDuration(entry.value());
  // Zero parses without a unit, and the registry has accepted it only as a size or a fraction.
  if (!value.ok() || *value == Duration::zero()) return absl::OkStatus();
  if (*value >= kMinDuration && *value <= kMaxDuration) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat("%s: expected a duration from %s to %s, got %s",
                                                    entry.key(), FormatDuration(kMinDuration),
                                                    FormatDuration(kMaxDuration), entry.value()));
}

}  // namespace

LiveSettings::LiveSettings(const MasterOptions& file_options)
    : file_options_(file_options),
      options_({.memory_bytes = file_options.memory_bytes, .settings = file_options.settings}),
      memory_limits_(options_.GetMemoryLimits()) {}

void LiveSettings::ApplyLoggedValues(const proto::LoggedSettings& logged) {
  options_.settings = file_options_.settings;
  SettingsRegistry registry;
  options_.settings.Register(registry);
  for (const proto::LoggedSettings::Entry& entry : logged.entries()) {
    if (const absl::Status status = registry.SetValue(entry.key(), entry.value()); !status.ok()) {
      spdlog::error("ignoring a logged setting: {}", status.ToString());
    }
  }
  memory_limits_ = options_.GetMemoryLimits();
}

void LiveSettings::FillStatus(const proto::LoggedSettings& logged,
                              proto::ClusterStatus& status) const {
  MasterSettings settings = options_.settings;
  SettingsRegistry registry;
  settings.Register(registry);
  for (const std::string_view key : kLiveKeys) {
    proto::ClusterStatus::Setting& setting = *status.add_settings();
    setting.set_key(std::string(key));
    setting.set_value(registry.GetSettings().at(setting.key()).format_value());
    setting.set_is_logged(std::ranges::any_of(
        logged.entries(), [&](const auto& entry) { return entry.key() == key; }));
  }
}

absl::Status ValidateSettingsUpdate(const proto::UpdateSettings& update) {
  constexpr size_t kMaxValueLength = 100;
  MasterSettings settings;
  SettingsRegistry registry;
  settings.Register(registry);
  for (const std::string& key : update.reset_keys()) RETURN_IF_ERROR(CheckLiveKey(key));
  for (const proto::LoggedSettings::Entry& entry : update.entries()) {
    RETURN_IF_ERROR(CheckLiveKey(entry.key()));
    if (entry.value().size() > kMaxValueLength) {
      return absl::InvalidArgumentError(
          absl::StrFormat("%s: the value exceeds %d bytes", entry.key(), kMaxValueLength));
    }
    RETURN_IF_ERROR(registry.SetValue(entry.key(), entry.value()));
    RETURN_IF_ERROR(CheckDurationBounds(entry));
  }
  return absl::OkStatus();
}

}  // namespace rackfs
