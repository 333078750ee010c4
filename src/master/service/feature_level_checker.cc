#include "master/service/feature_level_checker.h"

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

namespace rackfs {
namespace {

constexpr size_t kMaxNamedServers = 20;

std::string FormatNames(const std::vector<std::string>& names) {
  if (names.size() <= kMaxNamedServers) return absl::StrJoin(names, ", ");
  return absl::StrFormat("%s and %d more in `rackfs status --servers`",
                         absl::StrJoin(names.begin(), names.begin() + kMaxNamedServers, ", "),
                         names.size() - kMaxNamedServers);
}

// The servers that prevent a change of the level.
struct BlockingServers {
  absl::Status GetStatus(FeatureLevel level) const {
    if (outdated_names.empty() && silent_names.empty() && lagging_names.empty())
      return absl::OkStatus();
    std::string message =
        absl::StrFormat("not every server is known to support feature level %d", level);
    if (!outdated_names.empty()) message += "; upgrade " + FormatNames(outdated_names);
    if (!silent_names.empty()) message += "; start or remove " + FormatNames(silent_names);
    if (!lagging_names.empty()) message += "; wait for or replace " + FormatNames(lagging_names);
    return absl::FailedPreconditionError(message);
  }

  std::vector<std::string> outdated_names;
  std::vector<std::string> silent_names;
  // From level 5 on, DeletionChecker keeps no replica of levels 1 and 2 for these masters.
  std::vector<std::string> lagging_names;
};

}  // namespace

Task<absl::Status> FeatureLevelChecker::CheckNewLevel(FeatureLevel level) {
  const FeatureLevel current_level = context_.GetClusterState().GetFeatureLevel();
  if (level < std::max(current_level, kMinServedFeatureLevel) || level > kMaxFeatureLevel) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("feature level is out of range: level=%d current_level=%d max_level=%d",
                        level, current_level, kMaxFeatureLevel));
  }
  if (level == current_level) co_return absl::OkStatus();

  BlockingServers blocking;
  for (const MemberStatus& status : context_.GetLog().GetMemberStatuses()) {
    const absl::StatusOr<proto::LivenessView> view = co_await liveness_.FetchView(status.member);
    if (!view.ok()) {
      blocking.silent_names.push_back(status.member.name);
    } else if (!SupportsFeatureLevel(*view, level)) {
      blocking.outdated_names.push_back(status.member.name);
    } else if (status.is_lagging) {
      blocking.lagging_names.push_back(status.member.name);
    }
  }
  // An old heartbeat suffices, because a later boot is registered only if it supports the level.
  auto heartbeats = liveness_.GetUnregisteredHeartbeats();
  const ServerTable& servers = context_.GetClusterState().GetServers();
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed) continue;
    const std::shared_ptr<const proto::Heartbeat> heartbeat = liveness_.GetHeartbeat(index);
    if (heartbeat != nullptr && heartbeat->boot_id() == server.boot_id) {
      heartbeats.push_back(heartbeat);
    } else {
      blocking.silent_names.push_back(server.name);
    }
  }
  const bool is_migration = level == kMinServedFeatureLevel;
  for (const auto& heartbeat : heartbeats) {
    if (is_migration && liveness_.FindRecentHeartbeat(heartbeat->name()) == nullptr) continue;
    if (!SupportsFeatureLevel(*heartbeat, level))
      blocking.outdated_names.push_back(heartbeat->name());
  }
  if (is_migration) blocking = {.outdated_names = std::move(blocking.outdated_names)};
  co_return blocking.GetStatus(level);
}

Task<absl::Status> FeatureLevelChecker::CheckNewMaster(Member member) {
  const absl::StatusOr<proto::LivenessView> view = co_await liveness_.FetchView(member);
  const FeatureLevel level = context_.GetClusterState().GetFeatureLevel();
  if (!view.ok() || SupportsFeatureLevel(*view, level)) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      absl::StrFormat("%s does not support feature level %d; upgrade it", member.name, level));
}

}  // namespace rackfs
