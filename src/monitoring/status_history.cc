#include "monitoring/status_history.h"

#include <nlohmann/json.hpp>

namespace rackfs::monitoring {

void StatusHistory::AddStatus(int64_t unix_ms, proto::ClusterStatus status) {
  const MutexLock lock(mutex_);
  // The wall clock can step backwards, and the samples must stay sorted.
  while (!samples_.empty() && samples_.back().unix_ms >= unix_ms) samples_.pop_back();
  samples_.push_back({unix_ms, status.traffic(), status.chunks(), status.scrub()});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  latest_entry_ = {unix_ms, std::move(status)};
}

std::optional<StatusHistory::Entry> StatusHistory::GetLatestEntry() const {
  const MutexLock lock(mutex_);
  return latest_entry_;
}

nlohmann::ordered_json StatusHistory::GetSamples(int64_t after_unix_ms) const {
  auto samples = nlohmann::ordered_json::array();
  const MutexLock lock(mutex_);
  for (const Sample& sample : samples_) {
    if (sample.unix_ms <= after_unix_ms) continue;
    samples.push_back({{"unix_ms", sample.unix_ms},
                       {"client_read", sample.traffic.client_read()},
                       {"client_write", sample.traffic.client_write()},
                       {"repair", sample.traffic.repair()},
                       {"scrub", sample.traffic.scrub()},
                       {"under_replicated", sample.chunks.under_replicated()},
                       {"single_replica", sample.chunks.single_replica()},
                       {"recoverable", sample.chunks.recoverable()},
                       {"unavailable", sample.chunks.unavailable()},
                       {"lost", sample.chunks.lost()},
                       {"scrub_age_seconds", sample.scrub.oldest_unverified_age_seconds()},
                       {"scrub_period_seconds", sample.scrub.period_seconds()}});
  }
  return samples;
}

}  // namespace rackfs::monitoring
