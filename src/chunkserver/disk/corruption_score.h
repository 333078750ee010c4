#pragma once

#include <algorithm>
#include <cstdint>

#include <absl/status/status.h>

#include "chunkserver/disk/device.h"

namespace rackfs {

// Estimates whether a disk damages what it stores, from the replicas that repair has written to it.
// The score is stored as the size of a sparse file, which has no content that the disk could
// damage.
//
// Thread ownership: belongs to the device's runtime. Lifetime: must outlive its calls.
class CorruptionScore {
 public:
  explicit CorruptionScore(Device& device) : device_(device) {}

  // A score that cannot be read counts as zero.
  Task<> LoadScore();

  // Writes the score if it has changed. Calls must not overlap. After an error, the next call
  // repeats the attempt.
  Task<> PersistScore();

  void RecordIntactCopy() { score_ -= HasReachedLimit() ? 0 : std::min<uint64_t>(score_, 1); }
  void RecordDamagedCopy() { ++score_; }
  // The copy was damaged when it was read immediately after its sync, which rules out later decay.
  void RecordDamagedWrite() { score_ += kMaxScore / 2; }

  // Stays true until ResetScore().
  bool HasReachedLimit() const { return score_ >= kMaxScore; }
  void ResetScore() { score_ = 0; }

 private:
  static constexpr uint64_t kMaxScore = 8;

  Task<absl::Status> WriteScore(uint64_t score);

  Device& device_;
  uint64_t score_ = 0;
  uint64_t stored_score_ = 0;
};

}  // namespace rackfs
