#include "master/service/team_load_tracker.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

#include "protocol/master_methods.h"

namespace rackfs {
namespace {

using Load = proto::TeamLoadReport::Load;
using LoadsByTeam = absl::btree_map<TeamId, Load>;

constexpr std::chrono::seconds kWindow = 5s;
constexpr Duration kReportLifetime = kWindow + 1s;
constexpr size_t kMaxReportedTeamCount = 100;
constexpr size_t kMaxShownTeamCount = 5;

void AddLoad(LoadsByTeam& loads, TeamId team_id, uint64_t request_count, uint64_t committed_bytes,
             uint64_t requested_read_bytes) {
  Load& load = loads[team_id];
  load.set_team_id(team_id);
  load.set_request_count(load.request_count() + request_count);
  load.set_committed_bytes(load.committed_bytes() + committed_bytes);
  load.set_requested_read_bytes(load.requested_read_bytes() + requested_read_bytes);
}

std::vector<Load> SelectBusiestTeams(const LoadsByTeam& loads, size_t max_team_count) {
  std::vector<Load> teams;
  for (const auto& [team_id, load] : loads) teams.push_back(load);
  std::ranges::sort(teams, std::greater(), [](const Load& load) {
    return std::tuple(load.committed_bytes() + load.requested_read_bytes(), load.request_count(),
                      load.team_id());
  });
  teams.resize(std::min(teams.size(), max_team_count));
  return teams;
}

}  // namespace

TeamLoadTracker::TeamLoadTracker(Runtime& runtime, RpcServer& rpc_server, RpcClient& rpc_client,
                                 const ReplicatedLog& log, std::string master_name)
    : runtime_(runtime), rpc_client_(rpc_client), log_(log), master_name_(std::move(master_name)) {
  rpc_server.RegisterHandler(kReportTeamLoadMethod,
                             std::bind_front(&TeamLoadTracker::HandleReport, this));
}

void TeamLoadTracker::Start() { runtime_.Spawn(PublishReports()); }

void TeamLoadTracker::RecordRequests(TeamId team_id, uint64_t request_count,
                                     uint64_t committed_bytes, uint64_t requested_read_bytes) {
  AddLoad(current_loads_, team_id, request_count, committed_bytes, requested_read_bytes);
}

void TeamLoadTracker::AddBusiestTeams(const MetadataState& state,
                                      proto::ClusterStatus& status) const {
  LoadsByTeam loads;
  for (const auto& [master_name, received] : reports_) {
    if (runtime_.GetTime() - received.time > kReportLifetime) continue;
    for (const Load& load : received.report.loads()) {
      AddLoad(loads, load.team_id(), load.request_count(), load.committed_bytes(),
              load.requested_read_bytes());
    }
  }
  for (const Load& load : SelectBusiestTeams(loads, kMaxShownTeamCount)) {
    proto::ClusterStatus::TeamLoad& team = *status.add_busiest_teams();
    team.set_name(state.GetTeamName(load.team_id()));
    team.set_requests_per_second(static_cast<double>(load.request_count()) / ToSeconds(kWindow));
    team.set_committed_bytes_per_second(load.committed_bytes() / kWindow.count());
    team.set_requested_read_bytes_per_second(load.requested_read_bytes() / kWindow.count());
  }
}

Task<> TeamLoadTracker::PublishReports() {
  while (true) {
    co_await runtime_.Sleep(kWindow);
    proto::TeamLoadReport report;
    report.set_master_name(master_name_);
    for (const Load& load : SelectBusiestTeams(current_loads_, kMaxReportedTeamCount)) {
      *report.add_loads() = load;
    }
    current_loads_.clear();
    reports_[master_name_] = {runtime_.GetTime(), report};
    const std::optional<Member> leader = log_.GetLeader();
    if (report.loads().empty() || !leader || leader->name == master_name_) continue;
    // A lost report only lowers the displayed rates for one window.
    std::ignore = co_await rpc_client_.Call(kReportTeamLoadMethod, leader->address,
                                            std::move(report), {runtime_.GetTime() + 1s});
  }
}

Task<absl::StatusOr<Message<proto::AdministrationResponse>>> TeamLoadTracker::HandleReport(
    RequestContext /*context*/, Message<proto::TeamLoadReport> request) {
  reports_[request.header.master_name()] = {runtime_.GetTime(), request.header};
  co_return Message<proto::AdministrationResponse>();
}

}  // namespace rackfs
