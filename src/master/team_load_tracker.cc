#include "master/team_load_tracker.h"

#include <algorithm>
#include <functional>
#include <span>
#include <vector>

namespace rackfs {
namespace {

constexpr std::chrono::seconds kWindow = 5s;
constexpr size_t kMaxReportedTeamCount = 5;

}  // namespace

void TeamLoadTracker::RecordRequest(TeamId team_id, uint64_t committed_bytes,
                                    uint64_t requested_read_bytes) {
  AdvanceWindow();
  Load& load = current_loads_[team_id];
  ++load.request_count;
  load.committed_bytes += committed_bytes;
  load.requested_read_bytes += requested_read_bytes;
}

void TeamLoadTracker::AddBusiestTeams(const MetadataState& state, proto::ClusterStatus& status) {
  AdvanceWindow();
  std::vector<std::pair<TeamId, Load>> teams(previous_loads_.begin(), previous_loads_.end());
  std::ranges::sort(teams, std::greater(), [](const auto& team) {
    const Load& load = team.second;
    return std::pair(load.committed_bytes + load.requested_read_bytes, load.request_count);
  });
  for (const auto& [team_id, load] :
       std::span(teams).first(std::min(teams.size(), kMaxReportedTeamCount))) {
    proto::ClusterStatus::TeamLoad& team = *status.add_busiest_teams();
    team.set_name(state.GetTeamName(team_id));
    team.set_requests_per_second(static_cast<double>(load.request_count) / ToSeconds(kWindow));
    team.set_committed_bytes_per_second(load.committed_bytes / kWindow.count());
    team.set_requested_read_bytes_per_second(load.requested_read_bytes / kWindow.count());
  }
}

void TeamLoadTracker::AdvanceWindow() {
  const int64_t elapsed_window_count = (runtime_.GetTime() - window_start_) / kWindow;
  if (elapsed_window_count == 0) return;
  previous_loads_ = std::exchange(current_loads_, {});
  if (elapsed_window_count > 1) previous_loads_.clear();
  window_start_ += elapsed_window_count * kWindow;
}

}  // namespace rackfs
