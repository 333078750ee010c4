#include <algorithm>

#include <absl/strings/str_split.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/node/node_config.h"
#include "cli/output.h"
#include "client/administration.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr const char* kTrashLifetimeKey = "trash.lifetime";

void PrintDefaults(bool is_json) {
  NodeSettings defaults;
  SettingsRegistry registry;
  defaults.Register(registry);
  Json report = Json::array();
  std::vector<std::vector<std::string>> rows = {{"KEY", "DEFAULT", "DESCRIPTION"}};
  for (const auto& [key, setting] : registry.GetSettings()) {
    rows.push_back({key, setting.format_value(), setting.description});
    report.push_back(
        {{"key", key}, {"default", setting.format_value()}, {"description", setting.description}});
  }
  is_json ? PrintJson(report) : PrintTable(rows);
}

void AddShowCommand(Command& parent) {
  Command& command =
      parent.AddCommand("show", "Show the settings that a running cluster can change");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) -> absl::Status {
    proto::GetClusterStatusRequest request;
    request.set_include_settings(true);
    ASSIGN_OR_RETURN(const proto::ClusterStatus status, GetClusterStatus(client, request).Get());
    if (status.settings().empty()) {
      return absl::FailedPreconditionError("the leader reports no settings; upgrade the masters");
    }
    Json report = Json::array();
    std::vector<std::vector<std::string>> rows = {{"KEY", "VALUE", "SOURCE"}};
    for (const proto::ClusterStatus::Setting& setting : status.settings()) {
      const std::string source = setting.is_logged() ? "log" : "file";
      rows.push_back({setting.key(), setting.value(), source});
      report.push_back({{"key", setting.key()}, {"value", setting.value()}, {"source", source}});
    }
    is_json ? PrintJson(report) : PrintTable(rows);
    return absl::OkStatus();
  });
}

// A shorter lifetime also applies to the present entries of all teams. `new_value` is unset for a
// reset, because only the leader knows the value in its file.
absl::Status CheckTrashIsUnaffected(Client& client, const std::optional<std::string>& new_value) {
  proto::GetClusterStatusRequest request;
  request.set_include_settings(true);
  ASSIGN_OR_RETURN(const proto::ClusterStatus status, GetClusterStatus(client, request).Get());
  const auto setting =
      std::ranges::find(status.settings(), kTrashLifetimeKey, &proto::ClusterStatus::Setting::key);
  if (setting == status.settings().end() || !(new_value || setting->is_logged())) {
    return absl::OkStatus();
  }
  std::string new_lifetime = "the value in the files";
  if (new_value) {
    ASSIGN_OR_RETURN(const Duration current, ParseDuration(setting->value()));
    // The leader reports a malformed value.
    const Duration lifetime = ParseDuration(*new_value).value_or(current);
    if (lifetime >= current) return absl::OkStatus();
    new_lifetime = absl::StrFormat("%s (%d seconds)", *new_value, lifetime / 1s);
  }
  ASSIGN_OR_RETURN(const TrashPage page, client.ListTrash("/").Get());
  if (page.entries.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "changing %s from %s to %s permanently removes the older trash of all teams; nothing was "
      "changed, and --force confirms it",
      kTrashLifetimeKey, setting->value(), new_lifetime));
}

const bool& AddForceFlag(Command& command) {
  return command.AddFlag("--force", "Shorten trash.lifetime although the trash has entries");
}

void AddSetCommand(Command& parent) {
  Command& command = parent.AddCommand("set", "Change settings of the masters without a restart");
  const auto& assignments = command.AddArguments("KEY=VALUE", "Setting and its new value");
  const auto& is_forced = AddForceFlag(command);
  SetClientAction(command, [&](Client& client) -> absl::Status {
    proto::AdministrationRequest request;
    for (const std::string& assignment : assignments) {
      if (assignment.find('=') == std::string::npos) {
        return absl::InvalidArgumentError(
            absl::StrFormat("expected KEY=VALUE, got \"%.100s\"", assignment));
      }
      const std::pair<std::string, std::string> parts =
          absl::StrSplit(assignment, absl::MaxSplits('=', 1));
      if (parts.first == kTrashLifetimeKey && !is_forced) {
        RETURN_IF_ERROR(CheckTrashIsUnaffected(client, parts.second));
      }
      proto::LoggedSettings::Entry& entry = *request.mutable_update_settings()->add_entries();
      entry.set_key(parts.first);
      entry.set_value(parts.second);
    }
    return AdministerCluster(client, request).Get().status();
  });
}

void AddResetCommand(Command& parent) {
  Command& command = parent.AddCommand("reset", "Return settings to their values in the files");
  const auto& keys = command.AddArguments("KEY", "Setting");
  const auto& is_forced = AddForceFlag(command);
  SetClientAction(command, [&](Client& client) -> absl::Status {
    if (std::ranges::count(keys, kTrashLifetimeKey) > 0 && !is_forced) {
      RETURN_IF_ERROR(CheckTrashIsUnaffected(client, std::nullopt));
    }
    proto::AdministrationRequest request;
    request.mutable_update_settings()->mutable_reset_keys()->Add(keys.begin(), keys.end());
    return AdministerCluster(client, request).Get().status();
  });
}

}  // namespace

void AddSettingsCommands(Command& root) {
  Command& settings = root.AddCommand("settings", "List, show or change the server settings");
  const auto& is_json = settings.AddJsonFlag();
  settings.SetAction([&] {
    PrintDefaults(is_json);
    return absl::OkStatus();
  });
  AddShowCommand(settings);
  AddSetCommand(settings);
  AddResetCommand(settings);
}

}  // namespace rackfs
