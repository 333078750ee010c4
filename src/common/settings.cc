#include "common/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

absl::Status MakeValueError(const std::string& expected, const std::string& text) {
  return absl::InvalidArgumentError(absl::StrFormat("expected %s, got \"%.100s\"", expected, text));
}

}  // namespace

void SettingsRegistry::AddSetting(const std::string& key, Setting setting) {
  const auto [position, is_new] = settings_.try_emplace(key, setting);
  if (is_new) return;
  position->second.parse_value = [parse_first = position->second.parse_value,
                                  parse_second = setting.parse_value](const std::string& text) {
    RETURN_IF_ERROR(parse_first(text));
    return parse_second(text);
  };
}

void SettingsRegistry::AddDuration(const std::string& key, Duration* field,
                                   const std::string& description) {
  const auto parse_value = [field](const std::string& text) -> absl::Status {
    ASSIGN_OR_RETURN(const Duration value, ParseDuration(text));
    if (value == Duration::zero()) return MakeValueError("a positive duration", text);
    *field = value;
    return absl::OkStatus();
  };
  AddSetting(key, {description, parse_value, [field] { return FormatDuration(*field); }});
}

void SettingsRegistry::AddRate(const std::string& key, uint64_t* bytes_per_second,
                               const std::string& description) {
  const auto parse_value = [bytes_per_second](const std::string& text) -> absl::Status {
    ASSIGN_OR_RETURN(const uint64_t value, ParseRate(text));
    if (value == 0) return MakeValueError("a positive rate", text);
    *bytes_per_second = value;
    return absl::OkStatus();
  };
  AddSetting(key, {description, parse_value, [=] { return FormatRate(*bytes_per_second); }});
}

void SettingsRegistry::AddSize(const std::string& key, uint64_t* field, uint64_t minimum,
                               uint64_t maximum, const std::string& description) {
  const auto parse_value = [=](const std::string& text) -> absl::Status {
    ASSIGN_OR_RETURN(const uint64_t value, ParseSize(text));
    if (value < minimum || value > maximum) {
      return MakeValueError(
          absl::StrCat("a size from ", FormatSize(minimum), " to ", FormatSize(maximum)), text);
    }
    *field = value;
    return absl::OkStatus();
  };
  AddSetting(key, {description, parse_value, [field] { return FormatSize(*field); }});
}

void SettingsRegistry::AddCount(const std::string& key, uint64_t* field, uint64_t minimum,
                                uint64_t maximum, const std::string& description) {
  const auto parse_value = [=](const std::string& text) {
    uint64_t value = 0;
    if (!absl::SimpleAtoi(text, &value) || value < minimum || value > maximum) {
      return MakeValueError(absl::StrCat("an integer from ", minimum, " to ", maximum), text);
    }
    *field = value;
    return absl::OkStatus();
  };
  AddSetting(key, {description, parse_value, [field] { return absl::StrCat(*field); }});
}

void SettingsRegistry::AddFraction(const std::string& key, double* field,
                                   const std::string& description) {
  const auto parse_value = [field](const std::string& text) -> absl::Status {
    ASSIGN_OR_RETURN(const double value, ParseFraction(text));
    *field = value;
    return absl::OkStatus();
  };
  AddSetting(key, {description, parse_value, [field] { return absl::StrCat(*field); }});
}

void SettingsRegistry::AddFlag(const std::string& key, bool* field,
                               const std::string& description) {
  const auto parse_value = [field](const std::string& text) {
    return absl::SimpleAtob(text, field) ? absl::OkStatus() : MakeValueError("true or false", text);
  };
  AddSetting(key, {description, parse_value, [field] { return *field ? "true" : "false"; }});
}

absl::Status SettingsRegistry::SetValue(const std::string& key, const std::string& text) const {
  const auto position = settings_.find(key);
  if (position == settings_.end()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("unknown key \"%.100s\"; `rackfs settings` lists the settings", key));
  }
  return AddContext(position->second.parse_value(std::string(absl::StripAsciiWhitespace(text))),
                    key);
}

void BandwidthSettings::Register(SettingsRegistry& registry) {
  registry.AddRate("network.host_bandwidth", &host_bandwidth,
                   "Capacity of a host's network link in each direction");
  registry.AddRate("network.rack_bandwidth", &rack_bandwidth,
                   "Capacity of a rack's uplink in each direction");
  registry.AddRate("disk.bandwidth", &disk_bandwidth, "Sequential throughput of one disk");
}

}  // namespace rackfs
