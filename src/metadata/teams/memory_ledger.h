#pragma once

#include <cstdint>
#include <vector>

#include "common/identifiers.h"

namespace rackfs::metadata {

// The estimated memory of each kind of record, with its index entries and allocator overhead.
inline constexpr int64_t kFileInodeBytes = 128;
inline constexpr int64_t kDirectoryInodeBytes = 256;
inline constexpr int64_t kDetachmentBytes = 384;
inline constexpr int64_t kSegmentBytes = 32;
inline constexpr int64_t kChunkBytes = 56;
inline constexpr int64_t kSessionBytes = 256;
inline constexpr int64_t kSessionResultBytes = 64;
inline constexpr int64_t kChangedFileBytes = 32;
inline constexpr int64_t kLockBytes = 128;
inline constexpr int64_t kRemovedTeamBytes = 320;

// The estimated bytes of one part of the state, by team. The amounts are not stored, and can differ
// between masters, so the result of a command must never depend on them.
class MemoryLedger {
 public:
  void AddBytes(TeamId team_id, int64_t byte_count) {
    if (team_id >= team_bytes_.size()) team_bytes_.resize(size_t{team_id} + 1);
    team_bytes_[team_id] += byte_count;
    total_bytes_ += byte_count;
  }

  int64_t GetTeamBytes(TeamId team_id) const {
    return team_id < team_bytes_.size() ? team_bytes_[team_id] : 0;
  }
  int64_t GetTotalBytes() const { return total_bytes_; }

 private:
  std::vector<int64_t> team_bytes_;
  int64_t total_bytes_ = 0;
};

}  // namespace rackfs::metadata
