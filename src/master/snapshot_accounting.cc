#include "master/snapshot_accounting.h"

#include <map>
#include <utility>

#include "metadata/queries/snapshot_charge_scan.h"

namespace rackfs {
namespace {

constexpr Duration kPassInterval = 5s;

// A step takes about 0.1 ms of the event loop.
constexpr int64_t kStepBudget = 256;
constexpr Duration kStepInterval = 2ms;

}  // namespace

Task<> UpdateSnapshotCharges(Runtime& runtime, CommandLog& log) {
  // Loading a state snapshot replaces the tables, so no reference is kept across a suspension.
  const auto get_tables = [&]() -> const metadata::Tables& { return log.GetState().GetTables(); };
  const auto is_active = [&] {
    return log.GetLog().GetLeadership() && AllowsChanges(log.GetRestoreState());
  };
  // The scans take steps in turn, so that a long one does not delay the charges of other teams.
  std::map<TeamId, metadata::SnapshotChargeScan> scans;
  TeamId next_team_id = 0;
  TimePoint next_pass_time = runtime.GetTime() + kPassInterval;
  while (true) {
    co_await runtime.Sleep(scans.empty() ? kPassInterval : kStepInterval);
    if (!is_active()) {
      scans.clear();
      continue;
    }
    if (runtime.GetTime() >= next_pass_time) {
      next_pass_time = runtime.GetTime() + kPassInterval;
      for (TeamId team_id = 0; team_id < get_tables().teams.GetTeamCount(); ++team_id) {
        if (get_tables().teams[team_id].read_only_trees.empty()) continue;
        scans.try_emplace(team_id, get_tables(), team_id);
      }
    }
    if (scans.empty()) continue;
    auto scan = scans.lower_bound(next_team_id);
    if (scan == scans.end()) scan = scans.begin();
    next_team_id = scan->first + 1;
    if (!scan->second.Advance(get_tables(), kStepBudget)) continue;
    proto::Command command;
    *command.mutable_set_snapshot_charges() = scan->second.GetChangedCharges(get_tables());
    scans.erase(scan);
    if (command.set_snapshot_charges().charges().empty()) continue;
    // The next pass repeats a failed proposal.
    (co_await log.ProposeInternalCommand(std::move(command))).IgnoreError();
  }
}

}  // namespace rackfs
