#include "paxos/applier.h"

#include "common/check.h"
#include "common/status.h"

namespace rackfs::paxos {
namespace {

constexpr size_t kMaxCommandBytes = 4 * kMiB;
constexpr Duration kOverloadRetryDelay = 20ms;

// The apply loop lets I/O proceed after this long.
constexpr Duration kMaxSliceDuration = 1ms;

}  // namespace

Applier::Applier(CoreDriver& driver, StateMachine& state_machine, LogIndex applied_index,
                 ControlHandler handle_control)
    : driver_(driver),
      state_machine_(state_machine),
      handle_control_(std::move(handle_control)),
      applied_index_(applied_index),
      progress_(driver.GetRuntime()),
      pacer_(driver.GetRuntime(), driver.GetOptions().settings.group_commit_interval) {
  driver.GetCore().SetAppliedIndex(applied_index);
  driver.GetRuntime().Spawn(RunApplyLoop());
}

Task<absl::StatusOr<std::string>> Applier::Propose(std::string command, TimePoint deadline) {
  if (command.size() > kMaxCommandBytes) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "command is too large: size_bytes=%d max_bytes=%d", command.size(), kMaxCommandBytes));
  }
  co_await pacer_.WaitForGroup(/*is_concurrent=*/!proposals_.empty());
  ConsensusCore& core = driver_.GetCore();
  if (core.GetLeader() == nullptr) co_return driver_.MakeNotLeaderError();
  FailProposalsOfEndedLeadership();
  leadership_ = core.GetLeader()->GetLeadership();

  LogEntry entry{.bytes = std::move(command)};
  const uint64_t memory_bytes = entry.GetMemoryBytes();
  // The first command is always admitted, because no retry would find more capacity.
  if (pending_bytes_ > 0 &&
      pending_bytes_ + memory_bytes > driver_.GetOptions().settings.max_pending_bytes) {
    co_return MakeOverloadedError(
        absl::StrFormat("too many uncommitted commands: pending_bytes=%d", pending_bytes_),
        kOverloadRetryDelay);
  }
  pending_bytes_ += memory_bytes;
  const Promise<absl::StatusOr<std::string>> promise(driver_.GetRuntime());
  const LogIndex index = core.Propose(std::move(entry));
  proposals_.push_back({index, memory_bytes, promise});
  driver_.NotifyChange();
  if (auto result = co_await promise.TakeValue(deadline)) co_return *std::move(result);
  co_return absl::DeadlineExceededError(
      absl::StrFormat("command was not chosen before the deadline: log_index=%d", index));
}

Task<bool> Applier::WaitUntilApplied(LogIndex index, TimePoint deadline) {
  return progress_.WaitUntil(
      [this, index] { return applied_index_ >= index && !driver_.GetCore().IsDiverged(); },
      deadline);
}

void Applier::InstallState(SnapshotLoader& loader, LogIndex index) {
  loader.Install();
  applied_index_ = index;
  driver_.GetCore().SetAppliedIndex(index);
  progress_.NotifyAll();
}

Task<> Applier::RunApplyLoop() {
  Runtime& runtime = driver_.GetRuntime();
  const ConsensusCore& core = driver_.GetCore();
  const auto can_apply = [&] {
    return applied_index_ < core.GetAcceptor().GetCommitIndex() && !core.IsDiverged();
  };
  while (true) {
    FailProposalsOfEndedLeadership();
    if (!can_apply()) {
      co_await driver_.WaitForChange();
      continue;
    }
    const TimePoint slice_end = runtime.GetTime() + kMaxSliceDuration;
    do {
      ApplyNextEntry();
    } while (can_apply() && runtime.GetTime() < slice_end);
    driver_.GetCore().SetAppliedIndex(applied_index_);
    progress_.NotifyAll();
    if (can_apply()) co_await runtime.Yield();
  }
}

void Applier::ApplyNextEntry() {
  const MemoryLog& log = driver_.GetCore().GetAcceptor().GetLog();
  const LogEntry& entry = log.GetEntry(++applied_index_);
  state_machine_.RecordProposer(applied_index_, log.GetPosition(applied_index_).ballot.boot_id);
  if (entry.is_control) {
    wire::ControlEntry control;
    RACKFS_CHECK(control.ParseFromString(entry.bytes));
    handle_control_(control);
    return;
  }
  std::string result = state_machine_.Apply(applied_index_, entry.bytes);
  if (proposals_.empty() || proposals_.front().index != applied_index_) return;
  pending_bytes_ -= proposals_.front().memory_bytes;
  proposals_.front().result.SetValue(std::move(result));
  proposals_.pop_front();
}

void Applier::FailProposalsOfEndedLeadership() {
  const Leader* leader = driver_.GetCore().GetLeader();
  if (proposals_.empty() || (leader != nullptr && leader->GetLeadership() == leadership_)) return;
  const absl::Status status = absl::UnavailableError(
      absl::StrFormat("leadership ended before the outcome of the command was known: name=%s",
                      driver_.GetOptions().name));
  for (const Proposal& proposal : proposals_) proposal.result.SetValue(status);
  proposals_.clear();
  pending_bytes_ = 0;
}

}  // namespace rackfs::paxos
