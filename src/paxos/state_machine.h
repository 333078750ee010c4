#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/status/status.h>

#include "common/identifiers.h"

namespace rackfs {

// An immutable view of a state machine at one log index, serialized as a sequence of records.
//
// Thread ownership: used on one worker thread at a time, while the state machine keeps changing.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;

  // Returns the next record, of about 1 MiB and at most 16 MiB, or nullopt at the end. Equal states
  // yield equal records on every master, so a hash of the records is the state digest.
  virtual std::optional<std::string> ReadRecord() = 0;
};

// Builds a new state from the records of a SnapshotReader.
//
// Thread ownership: AddRecord() and Finish() run on one worker thread at a time, and must not
// access the current state. Install() runs on the event loop.
class SnapshotLoader {
 public:
  virtual ~SnapshotLoader() = default;

  // Return DataLoss for malformed records and Unimplemented for an unknown format version.
  virtual absl::Status AddRecord(std::string_view record) = 0;
  virtual absl::Status Finish() = 0;

  // Replaces the state. Requires a successful Finish().
  virtual void Install() = 0;
};

// The deterministic, I/O-free application that Paxos replicates.
//
// Thread ownership: called only on the event loop of the PaxosNode.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a chosen command and returns the result for its proposer. Every command has its own
  // `log_index`. Indexes increase, and skip the entries that Paxos uses internally.
  virtual std::string Apply(LogIndex log_index, std::string_view command) = 0;

  // Precedes the application of every entry, including the internal ones. `boot_id` is that of the
  // ballot under which the entry was appended, and is equal on every master.
  virtual void RecordProposer(LogIndex /*log_index*/, uint64_t /*boot_id*/) {}

  // Captures the current state without copying it, so that service does not pause.
  virtual std::unique_ptr<SnapshotReader> CreateSnapshotReader() = 0;
  virtual std::unique_ptr<SnapshotLoader> CreateSnapshotLoader() = 0;
};

}  // namespace rackfs
