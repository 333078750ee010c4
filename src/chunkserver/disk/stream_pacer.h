#pragma once

#include <cstdint>
#include <vector>

#include "common/clock.h"
#include "common/identifiers.h"

namespace rackfs {

// Schedules the write streams of a congested disk one after another. Streams that share the request
// memory evenly get batches too short to amortize a seek, so each is told when to send its next
// kWriteBurstBytes, and waits with its data in the client. See journal/spinning-disks.md.
//
// A pause is advice: admission control does not depend on it.
class StreamPacer {
 public:
  // A stream whose frames take less is not paced, and so uses the capacity that the schedule has
  // underestimated. One burst takes about half as long on an idle spinning disk.
  static constexpr Duration kMinCongestedLatency = 150ms;

  // `disk_bandwidth` is the sequential rate of the disk in bytes per second.
  explicit StreamPacer(uint64_t disk_bandwidth);

  // Records that a frame arrived behind `queued_bytes` and was durable after `latency`.
  void RecordWrite(uint64_t queued_bytes, Duration latency);

  // Returns the time for which the writer of `chunk_id` should pause before its next burst, which
  // is zero if it need not be paced. The schedule keeps `queued_bytes` well below
  // `max_queued_bytes`, and lets a team with few streams overtake one with many.
  Duration ScheduleBurst(TimePoint now, TeamId team_id, ChunkId chunk_id, uint64_t queued_bytes,
                         uint64_t max_queued_bytes);

  // Returns true while a burst is scheduled.
  bool IsActive(TimePoint now) const { return now < schedule_end_; }

 private:
  struct Burst {
    TeamId team_id;
    ChunkId chunk_id;
    TimePoint start_time;
  };

  // Returns the number of bursts that precede another one of `team_id`.
  uint64_t CountPrecedingBursts(TeamId team_id) const;

  const double min_bytes_per_second_;
  // Moving averages. By Little's law their ratio is the throughput of the disk.
  double mean_queued_bytes_ = 0;
  double mean_latency_seconds_ = 0;
  // The bursts that are not due yet.
  std::vector<Burst> bursts_;
  TimePoint schedule_end_ = TimePoint::min();
};

}  // namespace rackfs
