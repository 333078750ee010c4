#include "master/service/mutation_gate.h"

#include "common/metrics.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/client_commands.h"

namespace rackfs {
namespace {

// A larger session closes only while its team has no other mutation in the log, because the masters
// would apply many such commands without a pause.
constexpr size_t kMaxConcurrentlyClosedResources = 256;

}  // namespace

void MutationGate::Releaser::operator()(Team* team) const {
  team->reserved_bytes -= byte_count;
  if (team->reserved_bytes == 0) team->idleness.NotifyOne();
}

Task<absl::StatusOr<MutationGate::Reservation>> MutationGate::AdmitCommand(
    const proto::ClientCommand& command, size_t request_count, TimePoint deadline) {
  static const QueueWaitMetric wait_metric("metadata_budget");
  const TimePoint start_time = runtime_.GetTime();
  const TeamId team_id = metadata::GetCaller(command);
  Team& team = teams_.try_emplace(team_id, runtime_).first->second;
  const auto reserve_bytes = [&](int64_t byte_count) {
    wait_metric.RecordWait(runtime_.GetTime() - start_time);
    team.reserved_bytes += byte_count;
    return Reservation(&team, {byte_count});
  };
  const int64_t max_bytes = metadata::GetMaxAddedBytes(command, request_count);
  const bool must_wait = metadata::IsCopyCommand(command) ||
                         (command.request().has_close_session() &&
                          state_.CountSessionResources(command.request().session_id()) >
                              kMaxConcurrentlyClosedResources);

  const Semaphore::Permit lock = co_await team.mutex.Acquire(1, deadline);
  if (lock && team.reserved_bytes > 0 && !must_wait &&
      team.reserved_bytes + max_bytes <=
          state_.GetMemoryBudget(limits_).CheckCommand(command).value_or(0)) {
    co_return reserve_bytes(max_bytes);
  }
  const auto is_idle = [&] { return team.reserved_bytes == 0; };
  if (!lock || !co_await team.idleness.WaitUntil(is_idle, deadline)) {
    wait_metric.RecordWait(runtime_.GetTime() - start_time);
    co_return MakeOverloadedError("the request expired behind earlier mutations of its team",
                                  metadata::kRetryDelay);
  }
  const metadata::MemoryBudget budget = state_.GetMemoryBudget(limits_);
  CO_ASSIGN_OR_RETURN(const int64_t headroom, budget.CheckCommand(command));
  const int64_t copied_bytes =
      metadata::IsCopyCommand(command) ? budget.GetHeadroom(team_id) - headroom : 0;
  co_return reserve_bytes(max_bytes + copied_bytes);
}

Task<> MutationGate::PublishMetrics() {
  GetGauge("rackfs_metadata_budget_bytes", "Memory that the metadata of all teams may use")
      .Set(static_cast<double>(limits_.cluster_bytes));
  prometheus::Gauge& used_bytes =
      GetGauge("rackfs_metadata_used_bytes", "Estimated memory of the metadata of all teams");
  while (true) {
    used_bytes.Set(static_cast<double>(state_.GetMemoryBudget(limits_).GetClusterBytes()));
    co_await runtime_.Sleep(1s);
  }
}

}  // namespace rackfs
