#include <thread>

#include <absl/strings/numbers.h>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/exit_status.h"
#include "cli/node/node_setup.h"
#include "cli/output.h"
#include "cli/status_report.h"
#include "client/administration.h"
#include "common/feature_level.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr Duration kDrainPollInterval = 200ms;
constexpr Duration kDrainReportInterval = 2s;

// Makes `command` send the request that `build_request` fills in.
void SetAdministrationAction(Command& command,
                             std::function<void(proto::AdministrationRequest&)> build_request) {
  SetClientAction(command, [build_request = std::move(build_request)](Client& client) {
    proto::AdministrationRequest request;
    build_request(request);
    return AdministerCluster(client, request).Get().status();
  });
}

void AddAcceptRestoreCommand(Command& root) {
  Command& command =
      root.AddCommand("accept-restore", "Unfreeze a cluster whose masters lost recent state");
  const auto& skips_quorum = command.AddFlag(
      "--without-quorum",
      "Do not wait for most chunkservers; masters that were given up can then miss the restore");
  const auto& discards_later_backup = command.AddFlag(
      "--discard-later-backup", "Accept a state that is older than the last backup");
  const auto accept_restore = [&](ClientConfig config) -> absl::Status {
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(std::move(config)));
    proto::AdministrationRequest request;
    request.mutable_accept_restore()->set_skips_quorum(skips_quorum);
    request.mutable_accept_restore()->set_discards_later_backup(discards_later_backup);
    return AdministerCluster(*client, request).Get().status();
  };
  SetClientConfigAction(command, accept_restore, LoadClientOrMasterConfig);
}

absl::Status PrintDrainProgress(const std::string& target, const proto::DrainResponse& progress) {
  if (progress.remaining_replicas() == 0) {
    PrintLine(target + " is drained and safe to remove");
  } else {
    PrintLine(absl::StrFormat("%s: %s (%s) to move", target,
                              FormatCount(progress.remaining_replicas(), "replica"),
                              FormatSize(progress.remaining_bytes())));
  }
  return FlushOutput();
}

absl::Status WaitForDrain(Client& client, proto::DrainRequest request, Duration timeout) {
  uint64_t previous_count = 0;
  TimePoint progress_time;
  TimePoint next_report_time;
  while (true) {
    const absl::StatusOr<proto::DrainResponse> response = DrainTarget(client, request).Get();
    if (!response.ok() && request.is_poll()) {
      return MarkPartiallyApplied(response.status(), "the drain stays in effect");
    }
    ASSIGN_OR_RETURN(const proto::DrainResponse progress, response);
    if (progress.remaining_replicas() == 0) return PrintDrainProgress(request.target(), progress);
    request.set_is_poll(true);
    const TimePoint now = std::chrono::steady_clock::now();
    if (progress.remaining_replicas() != previous_count) progress_time = now;
    previous_count = progress.remaining_replicas();
    if (now >= next_report_time) {
      RETURN_IF_ERROR(PrintDrainProgress(request.target(), progress));
      next_report_time = now + kDrainReportInterval;
    }
    if (now - progress_time > timeout) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "no replica left %s for %s, so it is not safe to remove: %s. The drain stays in effect; "
          "repeat the command to wait for it",
          request.target(), FormatDuration(timeout), progress.wait_cause()));
    }
    std::this_thread::sleep_for(kDrainPollInterval);
  }
}

void AddDrainCommand(Command& root) {
  Command& command = root.AddCommand("drain", "Move all replicas off a rack, host, server or disk");
  const auto& target =
      command.AddArgument("NAME", "Rack, host, server, or SERVER:PATH for one disk");
  const auto& is_cancellation = command.AddFlag("--cancel", "Return NAME to service");
  SetClientConfigAction(command, [&](const ClientConfig& config) -> absl::Status {
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
    proto::DrainRequest request;
    request.set_target(target);
    request.set_is_cancellation(is_cancellation);
    if (is_cancellation) return DrainTarget(*client, request).Get().status();
    return WaitForDrain(*client, request, config.timeout);
  });
}

void AddMaintenanceCommand(Command& root) {
  Command& command =
      root.AddCommand("maintenance", "Postpone repair while a rack, host or server restarts");
  const auto& target = command.AddArgument("NAME", "Rack, host or server");
  const auto& duration = command.AddDurationOption("--for", "Time from now; 0 ends it");
  command.RequireOption("--for");
  SetAdministrationAction(command, [&](proto::AdministrationRequest& request) {
    request.mutable_maintenance()->set_target(target);
    request.mutable_maintenance()->set_duration_ms(ToMilliseconds(*duration));
  });
}

absl::Status UpdateBackgroundPolicy(Client& client,
                                    const std::map<std::string, std::string>& rates) {
  proto::AdministrationRequest request;
  proto::BackgroundPolicy& policy = *request.mutable_update_background_policy();
  for (const auto& [name, text] : rates) {
    const auto* field = proto::BackgroundPolicy::descriptor()->FindFieldByName(name + "_rate");
    if (field == nullptr) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "--set: expected repair, rebalance, scrub or deletion, got \"%s\"", name));
    }
    const absl::StatusOr<double> fraction = ParseFraction(text);
    RETURN_IF_ERROR(AddContext(fraction.status(), name));
    proto::BackgroundPolicy::GetReflection()->SetDouble(&policy, field, *fraction);
  }
  return AdministerCluster(client, request).Get().status();
}

void AddBackgroundCommand(Command& root) {
  Command& command = root.AddCommand("background", "Show, reduce or pause background work");
  const auto& rates = command.AddAssignmentOption(
      "--set", "Set repair, rebalance, scrub or deletion to a rate from 0% (paused) to 100%");
  SetClientAction(command, [&](Client& client) -> absl::Status {
    if (!rates.empty()) RETURN_IF_ERROR(UpdateBackgroundPolicy(client, rates));
    const absl::StatusOr<proto::ClusterStatus> status = GetClusterStatus(client, {}).Get();
    // A retryable error would claim that the command had no effect.
    if (!status.ok() && !rates.empty()) {
      return absl::AbortedError(absl::StrFormat("the rates are set, but reading them failed: %s",
                                                status.status().ToString()));
    }
    RETURN_IF_ERROR(status.status());
    PrintLine(FormatBackgroundPolicy(status->background_policy()));
    return absl::OkStatus();
  });
}

void AddRemoveServerCommand(Command& root) {
  Command& command = root.AddCommand("remove-server", "Unregister a drained chunkserver");
  const auto& name = command.AddArgument("NAME", "Chunkserver");
  SetAdministrationAction(command, [&](proto::AdministrationRequest& request) {
    request.mutable_remove_server()->set_name(name);
  });
}

void AddRaiseFeatureLevelCommand(Command& root) {
  Command& command = root.AddCommand("raise-feature-level",
                                     "Finish an upgrade; no server can return to an older release");
  const auto& level_text =
      command.AddArgument("LEVEL", absl::StrFormat("At most %d in this release", kMaxFeatureLevel));
  SetClientAction(command, [&](Client& client) {
    FeatureLevel level = 0;
    if (!absl::SimpleAtoi(level_text, &level)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("LEVEL: expected a number, got \"%s\"", level_text));
    }
    proto::AdministrationRequest request;
    request.mutable_raise_feature_level()->set_feature_level(level);
    return AdministerCluster(client, request).Get().status();
  });
}

// Without `old_name`, the group grows.
void SetMembershipAction(Command& command, const std::string* old_name) {
  const auto& new_name = command.AddArgument("NEW", "Name of the new master, which is running");
  const auto& address = command.AddOption("--address", "HOST:PORT", "Address of the new master");
  const auto& rack = command.AddOption("--rack", "RACK", "Rack of the new master");
  command.RequireOption("--address");
  command.RequireOption("--rack");
  SetClientAction(command, [&, old_name](Client& client) {
    proto::AdministrationRequest request;
    auto& replacement = *request.mutable_replace_master();
    if (old_name != nullptr) replacement.set_old_name(*old_name);
    replacement.set_new_name(new_name);
    replacement.set_new_address(*address);
    replacement.set_new_rack(*rack);
    absl::Status status = AdministerCluster(client, request).Get().status();
    if (GetReason(status) != ErrorReason::kOutcomeUnknown) return status;
    // The leader waits until the deadline, so `status` has at most the answer of a follower.
    return absl::UnknownError(absl::StrFormat(
        "the change was not confirmed: it requires that a majority and %s run a release that "
        "supports the "
        "feature level and have caught up; check `rackfs status` and the log of %s, then repeat "
        "the command (%s)",
        new_name, new_name, status.message()));
  });
}

void AddMembershipCommands(Command& root) {
  SetMembershipAction(root.AddCommand("add-master", "Add a member to the master group"), nullptr);
  Command& command = root.AddCommand("replace-master", "Replace a member of the master group");
  SetMembershipAction(command, &command.AddArgument("OLD", "Name of the master to remove"));
}

}  // namespace

void AddAdministrationCommands(Command& root) {
  AddDrainCommand(root);
  AddMaintenanceCommand(root);
  AddBackgroundCommand(root);
  AddRemoveServerCommand(root);
  AddMembershipCommands(root);
  AddRaiseFeatureLevelCommand(root);
  AddAcceptRestoreCommand(root);
}

}  // namespace rackfs
