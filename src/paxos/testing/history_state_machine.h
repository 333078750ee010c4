#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "paxos/state_machine.h"

namespace rackfs::paxos {

// Summarizes the commands that were applied, and their order.
struct HistorySummary {
  uint64_t command_count = 0;
  uint64_t hash = 0;

  bool operator==(const HistorySummary&) const = default;
};

// A state machine for tests. The result of a command is its decimal position in the history.
class HistoryStateMachine : public StateMachine {
 public:
  // The hash after each command count, as first computed by any master.
  using SharedHistory = std::map<uint64_t, uint64_t>;

  // Fails the current test if a hash differs from that in `shared_history`, which must outlive the
  // state machine. Each snapshot has `padding_bytes` of extra records.
  HistoryStateMachine(SharedHistory& shared_history, size_t padding_bytes)
      : shared_history_(shared_history), padding_bytes_(padding_bytes) {}

  std::string Apply(LogIndex log_index, std::string_view command) override;
  std::unique_ptr<SnapshotReader> CreateSnapshotReader() override;
  std::unique_ptr<SnapshotLoader> CreateSnapshotLoader() override;

  const HistorySummary& GetSummary() const { return summary_; }

  // Corrupts the state, and suspends the comparison until a snapshot is installed.
  void Diverge();

 private:
  class Loader;

  void CompareWithSharedHistory();

  SharedHistory& shared_history_;
  size_t padding_bytes_;
  HistorySummary summary_;
  bool is_diverged_ = false;
};

}  // namespace rackfs::paxos
