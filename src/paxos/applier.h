#pragma once

#include <deque>
#include <functional>
#include <string>

#include "paxos/core/proposal_pacer.h"
#include "paxos/core_driver.h"
#include "paxos/state_machine.h"

namespace rackfs::paxos {

// Applies chosen entries to the state machine, and returns the results to their proposers.
//
// Thread ownership and lifetime: as for CoreDriver.
class Applier {
 public:
  using ControlHandler = std::function<void(const wire::ControlEntry&)>;

  // `handle_control` is called when the applied index has reached a control entry.
  Applier(CoreDriver& driver, StateMachine& state_machine, LogIndex applied_index,
          ControlHandler handle_control);

  // As ReplicatedLog::Propose().
  Task<absl::StatusOr<std::string>> Propose(std::string command, TimePoint deadline);

  // Returns false if `deadline` passes before the state machine reflects `index`.
  Task<bool> WaitUntilApplied(LogIndex index, TimePoint deadline);

  LogIndex GetAppliedIndex() const { return applied_index_; }

  // Replaces the state with that of a snapshot at `index`.
  void InstallState(SnapshotLoader& loader, LogIndex index);

 private:
  struct Proposal {
    LogIndex index;
    uint64_t memory_bytes;
    Promise<absl::StatusOr<std::string>> result;
  };

  Task<> RunApplyLoop();
  void ApplyNextEntry();

  // Another leader may replace the entries of a leadership that has ended.
  void FailProposalsOfEndedLeadership();

  CoreDriver& driver_;
  StateMachine& state_machine_;
  ControlHandler handle_control_;
  LogIndex applied_index_;
  ConditionVariable progress_;
  ProposalPacer pacer_;

  // In log order, all made during `leadership_`.
  std::deque<Proposal> proposals_;
  Leadership leadership_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace rackfs::paxos
