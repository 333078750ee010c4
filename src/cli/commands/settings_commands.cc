#include <absl/strings/str_split.h>
#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/node/node_config.h"
#include "cli/output.h"
#include "client/administration.h"
#include "common/status.h"

namespace rackfs {
namespace {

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

void AddSetCommand(Command& parent) {
  Command& command = parent.AddCommand("set", "Change settings of the masters without a restart");
  const auto& assignments = command.AddArguments("KEY=VALUE", "Setting and its new value");
  SetClientAction(command, [&](Client& client) {
    proto::AdministrationRequest request;
    for (const std::string& assignment : assignments) {
      if (assignment.find('=') == std::string::npos) {
        return absl::InvalidArgumentError(
            absl::StrFormat("expected KEY=VALUE, got \"%.100s\"", assignment));
      }
      const std::pair<std::string, std::string> parts =
          absl::StrSplit(assignment, absl::MaxSplits('=', 1));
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
  SetClientAction(command, [&](Client& client) {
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
