#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "paxos/core/membership.h"
#include "paxos/protocol.h"

namespace rackfs::paxos {

struct LogEntry {
  // A command, or a serialized ControlEntry.
  std::string bytes;
  bool is_control = false;

  // Approximate memory use, which also charges for empty commands.
  uint64_t GetMemoryBytes() const { return bytes.size() + 64; }
};

LogEntry MakeControlEntry(const wire::ControlEntry& control);

// The entries after a base position, which a snapshot covers. The ballot and the membership at an
// index are those of the latest control entry that sets them.
class MemoryLog {
 public:
  MemoryLog() { Reset({}, {}); }

  LogIndex GetBaseIndex() const { return base_index_; }
  LogIndex GetLastIndex() const { return base_index_ + entries_.size(); }
  LogPosition GetLastPosition() const { return GetPosition(GetLastIndex()); }
  uint64_t GetMemoryBytes() const { return memory_bytes_; }

  // `index` must lie in [base index, last index].
  LogPosition GetPosition(LogIndex index) const;
  const Membership& GetMembership(LogIndex index) const;

  // `index` must lie in (base index, last index].
  const LogEntry& GetEntry(LogIndex index) const;

  // The indexes at which the last ballot and the last membership begin, or earlier indexes that a
  // snapshot covers.
  LogIndex GetLastBallotIndex() const { return ballots_.rbegin()->first; }
  LogIndex GetLastMembershipIndex() const { return memberships_.rbegin()->first; }

  // Returns the size of the entries after `index` in a LogSpan. `index` is as for GetPosition().
  uint64_t CountBytesAfter(LogIndex index) const;

  bool Contains(LogPosition position) const;

  LogIndex Append(LogEntry entry);

  // Stores in `span` the entries after `previous_index`, up to the one that reaches `max_bytes`.
  // Returns the index of the last stored entry.
  LogIndex ReadSpan(LogIndex previous_index, size_t max_bytes, wire::LogSpan& span) const;

  struct MergeResult {
    // The entries up to this index were neither removed nor added.
    LogIndex unchanged_index = 0;
    LogIndex span_last_index = 0;
  };

  // Appends the entries of `span` that are missing, and removes those from the first conflict on.
  // Returns nullopt without effect if `span` is malformed, does not connect to the log, or
  // conflicts at or before `commit_index`.
  std::optional<MergeResult> Merge(const wire::LogSpan& span, LogIndex commit_index);

  // Removes all entries and continues after `base`.
  void Reset(LogPosition base, Membership membership);

  // Removes the first entry.
  void PopFront();

  // Makes the log consistent with a snapshot at `position`. Returns false if it had to be reset.
  bool AlignWithSnapshot(LogPosition position, const Membership& membership);

 private:
  void TruncateAfter(LogIndex index);

  LogIndex base_index_ = 0;
  std::deque<LogEntry> entries_;
  // For the base and each entry: the size in a LogSpan of the entries up to it, plus a constant.
  std::deque<uint64_t> end_offsets_;
  uint64_t memory_bytes_ = 0;
  // Both have a key at or before `base_index_`.
  std::map<LogIndex, Ballot> ballots_;
  std::map<LogIndex, Membership> memberships_;
};

}  // namespace rackfs::paxos
