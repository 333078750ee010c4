#include "master/control/inventory/deletion_delay_tracker.h"

#include <algorithm>
#include <ranges>
#include <tuple>

namespace rackfs {

void DeletionDelayTracker::RecordAppliedIndex(TimePoint time, LogIndex applied_log_index) {
  ordinary_.RecordAppliedIndex(time, applied_log_index);
  short_.RecordAppliedIndex(time, applied_log_index);
}

void DeletionDelayTracker::EncodeSamples(TimePoint time, proto::LivenessView& view) const {
  const auto add_sample = [&](TimePoint sample_time, LogIndex log_index) {
    proto::LogSample& sample = *view.add_log_samples();
    sample.set_log_index(log_index);
    sample.set_age_ms(ToMilliseconds(time - sample_time));
  };
  if (ordinary_.due_log_index > 0) add_sample(ordinary_.due_sample_time, ordinary_.due_log_index);
  for (const auto& [sample_time, index] : ordinary_.log_samples) add_sample(sample_time, index);
}

void DeletionDelayTracker::MergeSamples(TimePoint time, LogIndex applied_log_index,
                                        const proto::LivenessView& view) {
  auto& samples = ordinary_.log_samples;
  for (const proto::LogSample& sample : std::views::reverse(view.log_samples())) {
    const TimePoint sample_time = time - std::chrono::milliseconds(sample.age_ms());
    // A rollback of the peer could reuse the indexes that this master has not applied.
    if (sample.log_index() <= applied_log_index &&
        (samples.empty() || sample_time + GetPollInterval() / 4 <= samples.front().first)) {
      samples.emplace_front(sample_time, sample.log_index());
    }
  }
}

void DeletionDelayTracker::DelayedIndex::RecordAppliedIndex(TimePoint time,
                                                            LogIndex applied_log_index) {
  if (log_samples.empty() || time >= log_samples.back().first + GetPollInterval() / 2) {
    log_samples.emplace_back(time, applied_log_index);
  }
  while (!log_samples.empty() && log_samples.front().first + delay <= time) {
    if (log_samples.front().second > due_log_index) {
      std::tie(due_sample_time, due_log_index) = log_samples.front();
    }
    log_samples.pop_front();
  }
}

Duration DeletionDelayTracker::DelayedIndex::GetPollInterval() const {
  return std::clamp<Duration>(delay / 16, 100ms, 1min);
}

}  // namespace rackfs
