#include "master/snapshot_accounting.h"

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
  while (true) {
    co_await runtime.Sleep(kPassInterval);
    for (TeamId team_id = 0; is_active() && team_id < get_tables().teams.GetTeamCount();
         ++team_id) {
      if (get_tables().teams[team_id].read_only_trees.empty()) continue;
      metadata::SnapshotChargeScan scan(get_tables(), team_id);
      do {
        co_await runtime.Sleep(kStepInterval);
      } while (is_active() && !scan.Advance(get_tables(), kStepBudget));
      if (!is_active()) break;
      proto::Command command;
      *command.mutable_set_snapshot_charges() = scan.GetChangedCharges(get_tables());
      if (command.set_snapshot_charges().charges().empty()) continue;
      // The next pass repeats a failed proposal.
      (co_await log.ProposeInternalCommand(std::move(command))).IgnoreError();
    }
  }
}

}  // namespace rackfs
