#include "paxos/testing/history_state_machine.h"

#include <algorithm>
#include <sstream>

#include <absl/strings/str_format.h>
#include <gtest/gtest.h>

#include "common/constants.h"
#include "common/crc32c.h"

namespace rackfs::paxos {
namespace {

class Reader : public SnapshotReader {
 public:
  Reader(HistorySummary summary, size_t padding_bytes)
      : first_record_(absl::StrFormat("%d %d", summary.command_count, summary.hash)),
        padding_bytes_(padding_bytes) {}

  std::optional<std::string> ReadRecord() override {
    if (first_record_) return std::exchange(first_record_, std::nullopt);
    if (padding_bytes_ == 0) return std::nullopt;
    const size_t record_bytes = std::min<size_t>(padding_bytes_, 5 * kMiB);
    padding_bytes_ -= record_bytes;
    return std::string(record_bytes, 'x');
  }

 private:
  std::optional<std::string> first_record_;
  size_t padding_bytes_;
};

}  // namespace

class HistoryStateMachine::Loader : public SnapshotLoader {
 public:
  explicit Loader(HistoryStateMachine& state_machine) : state_machine_(state_machine) {}

  absl::Status AddRecord(std::string_view record) override {
    if (!record.starts_with('x')) {
      std::istringstream(std::string(record)) >> summary_.command_count >> summary_.hash;
    }
    return absl::OkStatus();
  }

  absl::Status Finish() override { return absl::OkStatus(); }

  void Install() override {
    state_machine_.summary_ = summary_;
    state_machine_.is_diverged_ = false;
    state_machine_.CompareWithSharedHistory();
  }

 private:
  HistoryStateMachine& state_machine_;
  HistorySummary summary_;
};

std::string HistoryStateMachine::Apply(LogIndex log_index, std::string_view command) {
  ++summary_.command_count;
  summary_.hash = summary_.hash * 0x9e3779b97f4a7c15 + (log_index << 32) + ComputeCrc32c(command);
  CompareWithSharedHistory();
  return std::to_string(summary_.command_count);
}

std::unique_ptr<SnapshotReader> HistoryStateMachine::CreateSnapshotReader() {
  return std::make_unique<Reader>(summary_, padding_bytes_);
}

std::unique_ptr<SnapshotLoader> HistoryStateMachine::CreateSnapshotLoader() {
  return std::make_unique<Loader>(*this);
}

void HistoryStateMachine::Diverge() {
  ++summary_.hash;
  is_diverged_ = true;
}

void HistoryStateMachine::CompareWithSharedHistory() {
  if (is_diverged_) return;
  const uint64_t expected_hash =
      shared_history_.try_emplace(summary_.command_count, summary_.hash).first->second;
  is_diverged_ = summary_.hash != expected_hash;
  EXPECT_FALSE(is_diverged_) << "masters disagree: command_count=" << summary_.command_count;
}

}  // namespace rackfs::paxos
