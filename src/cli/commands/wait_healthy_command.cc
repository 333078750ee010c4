#include <thread>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "cli/restart_safety.h"
#include "cli/status_report.h"
#include "client/administration.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kDefaultStableDuration = 5s;

// A period of health that began before the timeout may complete, unless a node is this silent.
constexpr Duration kMaxObservationAge = 5s;

// Returns what keeps a sealed chunk from having parity, or nullopt if all have it.
std::optional<std::string> FindMissingParity(const proto::ClusterStatus& status) {
  if (!status.has_parity()) return "the leader runs a release without parity";
  const proto::ClusterStatus::Parity& parity = status.parity();
  if (parity.chunks_without_parity() == 0) {
    if (parity.is_counting()) return "the leader is still counting the chunks";
    if (parity.is_spread_pending()) return "members of a stripe still share their servers";
    return std::nullopt;
  }
  return absl::StrFormat("found %s (%s) without parity%s",
                         FormatCount(parity.chunks_without_parity(), "chunk"),
                         FormatSize(parity.bytes_without_parity()),
                         parity.inactive_reason().empty() ? "" : ": " + parity.inactive_reason());
}

// Returns the unfinished conversions, or nullopt if a scan of the last `waited_time` found none.
std::optional<std::string> FindPendingConversion(const proto::ClusterStatus& status,
                                                 Duration waited_time) {
  if (!status.has_cold()) return std::nullopt;
  if (std::string text = FormatColdProgress(status); !text.empty()) return text;
  if (status.cold().has_scan_age_ms() &&
      std::chrono::milliseconds(status.cold().scan_age_ms()) <= waited_time) {
    return std::nullopt;
  }
  return "the leader is still scanning the storage classes";
}

absl::Status WaitUntilEncoded(Client& client, TimePoint deadline, Duration timeout) {
  proto::GetClusterStatusRequest request;
  request.set_starts_encoding(true);
  const TimePoint start_time = std::chrono::steady_clock::now();
  while (true) {
    const Duration waited_time = std::chrono::steady_clock::now() - start_time;
    ASSIGN_OR_RETURN(const proto::ClusterStatus status, GetClusterStatus(client, request).Get());
    std::optional<std::string> problem = FindMissingParity(status);
    if (!problem) problem = FindPendingConversion(status, waited_time);
    if (!problem) return absl::OkStatus();
    if (std::chrono::steady_clock::now() >= deadline) {
      return absl::FailedPreconditionError(absl::StrFormat("the data is not encoded after %s: %s",
                                                           FormatDuration(timeout), *problem));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

absl::Status WaitUntilHealthy(Client& client, Duration stable_duration, TimePoint deadline,
                              Duration timeout, bool allows_write_outage) {
  std::optional<TimePoint> healthy_since;
  while (true) {
    const TimePoint request_time = std::chrono::steady_clock::now();
    ASSIGN_OR_RETURN(const proto::ClusterStatus status, GetClusterStatus(client, {}).Get());
    const TimePoint now = std::chrono::steady_clock::now();
    if (const std::optional<std::string> problem =
            FindRestartObstacle(status, allows_write_outage)) {
      healthy_since.reset();
      if (now >= deadline) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "the cluster is not healthy after %s: %s", FormatDuration(timeout), *problem));
      }
    } else {
      healthy_since = healthy_since.value_or(now);
      // A stopped server counts as live until liveness.suspect_timeout, but is no longer observed.
      const TimePoint observation_time =
          request_time - std::chrono::milliseconds(status.observation_age_ms());
      if (observation_time - *healthy_since >= stable_duration) return absl::OkStatus();
      if (now >= deadline && request_time - observation_time > kMaxObservationAge) {
        return absl::FailedPreconditionError(absl::StrFormat(
            "the cluster is not healthy after %s: a server or master has been silent for %s",
            FormatDuration(timeout), FormatDuration(request_time - observation_time)));
      }
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

void AddWaitHealthyCommand(Command& root) {
  Command& command = root.AddCommand("wait-healthy", "Wait until another rack may be restarted");
  const auto& stable_duration =
      command.AddDurationOption("--for", "Time for which health must last (default 5s)");
  const auto& allows_write_outage = command.AddFlag(
      "--allow-write-outage", "Accept three writable racks, or under three masters");
  const auto& requires_parity = command.AddFlag(
      "--encoded", "First encode every sealed chunk, and finish the changes of storage class");
  SetClientConfigAction(command, [&](const ClientConfig& config) -> absl::Status {
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
    const TimePoint deadline = std::chrono::steady_clock::now() + config.timeout;
    if (requires_parity) RETURN_IF_ERROR(WaitUntilEncoded(*client, deadline, config.timeout));
    return WaitUntilHealthy(*client, stable_duration.value_or(kDefaultStableDuration), deadline,
                            config.timeout, allows_write_outage);
  });
}

}  // namespace rackfs
