#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include <nlohmann/json_fwd.hpp>

#include "common/mutex.h"
#include "proto/administration.pb.h"

namespace rackfs::monitoring {

// The latest cluster status, and the plotted values of the earlier ones.
//
// Thread ownership: thread-safe.
class StatusHistory {
 public:
  static constexpr size_t kMaxSampleCount = 1800;

  struct Entry {
    int64_t unix_ms = 0;
    proto::ClusterStatus status;
  };

  // Drops the oldest sample above kMaxSampleCount.
  void AddStatus(int64_t unix_ms, proto::ClusterStatus status);

  std::optional<Entry> GetLatestEntry() const;

  // Returns the samples that are newer than `after_unix_ms`, oldest first.
  nlohmann::ordered_json GetSamples(int64_t after_unix_ms) const;

 private:
  struct Sample {
    int64_t unix_ms = 0;
    proto::ClusterStatus::Traffic traffic;
    proto::ClusterStatus::Chunks chunks;
    proto::ClusterStatus::Scrub scrub;
  };

  mutable Mutex mutex_;
  std::optional<Entry> latest_entry_ ABSL_GUARDED_BY(mutex_);
  std::deque<Sample> samples_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::monitoring
