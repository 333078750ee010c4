#include "chunkserver/disk/stream_pacer.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr double kSampleWeight = 1.0 / 32;

// The target of the queue is this fraction of its memory. The rest holds frames that wait for their
// sync or for later replicas, and absorbs the error of the schedule.
constexpr uint64_t kQueueDivisor = 4;

// The fraction of the sequential rate that bursts keep on a spinning disk. The measured rate is far
// lower until the streams are paced.
constexpr double kMinEfficiency = 0.77;

// A burst overtakes only those of teams that have this many times as many. Scheduled bursts cannot
// be moved, so exact round-robin order would overbook the disk even if the teams are equal.
constexpr uint64_t kRoundsPerBurst = 4;

// With more streams than these bounds allow, admission control refuses the excess.
constexpr Duration kMaxPause = 8s;
constexpr size_t kMaxBurstCount = 1024;

}  // namespace

StreamPacer::StreamPacer(uint64_t disk_bandwidth)
    : min_bytes_per_second_(kMinEfficiency * static_cast<double>(disk_bandwidth)) {}

void StreamPacer::RecordWrite(uint64_t queued_bytes, Duration latency) {
  mean_queued_bytes_ += kSampleWeight * (static_cast<double>(queued_bytes) - mean_queued_bytes_);
  mean_latency_seconds_ += kSampleWeight * (ToSeconds(latency) - mean_latency_seconds_);
}

Duration StreamPacer::ScheduleBurst(TimePoint now, TeamId team_id, ChunkId chunk_id,
                                    uint64_t queued_bytes, uint64_t max_queued_bytes) {
  std::erase_if(bursts_, [now](const Burst& burst) { return burst.start_time <= now; });
  if (const auto burst = std::ranges::find(bursts_, chunk_id, &Burst::chunk_id);
      burst != bursts_.end()) {
    return burst->start_time - now;
  }
  const uint64_t backlog_bytes = queued_bytes + CountPrecedingBursts(team_id) * kWriteBurstBytes;
  const uint64_t target_bytes = max_queued_bytes / kQueueDivisor;
  if (backlog_bytes <= target_bytes) return Duration::zero();
  const double measured_bytes_per_second =
      mean_latency_seconds_ > 0 ? mean_queued_bytes_ / mean_latency_seconds_ : 0;
  const std::chrono::duration<double> drain_time(
      static_cast<double>(backlog_bytes - target_bytes) /
      std::max(min_bytes_per_second_, measured_bytes_per_second));
  const Duration pause =
      drain_time < kMaxPause ? std::chrono::duration_cast<Duration>(drain_time) : kMaxPause;
  if (bursts_.size() < kMaxBurstCount) bursts_.push_back({team_id, chunk_id, now + pause});
  schedule_end_ = std::max(schedule_end_, now + pause);
  return pause;
}

uint64_t StreamPacer::CountPrecedingBursts(TeamId team_id) const {
  const uint64_t round_count =
      kRoundsPerBurst * (std::ranges::count(bursts_, team_id, &Burst::team_id) + 1);
  absl::flat_hash_map<TeamId, uint64_t> counts;
  uint64_t preceding_count = 0;
  for (const Burst& burst : bursts_) {
    if (++counts[burst.team_id] <= round_count) ++preceding_count;
  }
  return preceding_count;
}

}  // namespace rackfs
