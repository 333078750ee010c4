#include <thread>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/status_report.h"
#include "client/administration.h"
#include "common/constants.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 100ms;

// Exceeds the default liveness.suspect_timeout, for which a stopped server still counts as live.
constexpr Duration kDefaultStableDuration = 5s;

// Returns why no further rack may be stopped. A dead server whose replicas are replaced is no
// cause.
std::optional<std::string> FindProblem(const proto::ClusterStatus& status) {
  if (!status.freeze_reason().empty()) return "the cluster is frozen: " + status.freeze_reason();
  for (const proto::ClusterStatus::Master& master : status.masters()) {
    if (IsVoting(master)) continue;
    return "master " + master.name() + " is unreachable or has not caught up";
  }
  if (const uint32_t count = status.chunkservers().suspect(); count > 0) {
    return "found " + FormatCount(count, "suspect chunkserver");
  }
  if (const uint64_t count = status.chunks().under_replicated(); count > 0) {
    return "found " + FormatCount(count, "under-replicated chunk");
  }
  if (status.writable_racks() < kReplicaCount) return "fewer than 3 racks are writable";
  return std::nullopt;
}

absl::Status WaitUntilHealthy(Client& client, Duration stable_duration, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  std::optional<TimePoint> healthy_since;
  while (true) {
    ASSIGN_OR_RETURN(const proto::ClusterStatus status, GetClusterStatus(client, {}).Get());
    const TimePoint now = std::chrono::steady_clock::now();
    if (const std::optional<std::string> problem = FindProblem(status)) {
      healthy_since.reset();
      if (now >= deadline) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "the cluster is not healthy after %s: %s", FormatDuration(timeout), *problem));
      }
    } else {
      healthy_since = healthy_since.value_or(now);
      if (now - *healthy_since >= stable_duration) return absl::OkStatus();
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

void AddWaitHealthyCommand(Command& root) {
  Command& command = root.AddCommand("wait-healthy", "Wait until another rack may be restarted");
  const auto& stable_duration =
      command.AddDurationOption("--for", "Time for which health must last (default 5s)");
  SetClientConfigAction(command, [&](const ClientConfig& config) -> absl::Status {
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
    return WaitUntilHealthy(*client, stable_duration.value_or(kDefaultStableDuration),
                            config.timeout);
  });
}

}  // namespace rackfs
