#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include <absl/cleanup/cleanup.h>

#include "chunkserver/chunkserver_options.h"
#include "chunkserver/disk/corruption_score.h"
#include "chunkserver/disk/device.h"
#include "chunkserver/disk/fence_file.h"
#include "common/metrics.h"
#include "proto/heartbeat.pb.h"

namespace rackfs {

// While this file exists, its disk starts unhealthy. It has no content that the disk could damage.
inline constexpr const char* kQuarantinePath = "quarantine";

// What new data may take of the reserve of a disk.
enum class SpaceUse {
  kOrdinary,
  // Half. A backup or a master that is down can keep its source chunks from being freed.
  kCompaction,
  // Three quarters. The rest remains for seals.
  kUrgentRepair,
};

// Tracks the free space and the health of one disk. A probe (a read, a write and a sync) runs
// periodically and after each I/O error, so a bad sector does not condemn a disk, an idle disk
// cannot fail undetected, and a disk that recovers is used again. A disk that damages what it
// stores passes every probe, so it is quarantined until an operator removes `kQuarantinePath`.
//
// Thread ownership: belongs to the device's runtime. Lifetime: must outlive Runtime::Shutdown().
class DiskMonitor {
 public:
  struct Callbacks {
    // Part of each probe.
    std::function<Task<absl::Status>()> verify_identity;
  };

  DiskMonitor(Device& device, FenceFile& fence_file, const StampFence& fence, std::string path,
              const ChunkserverSettings& settings, Callbacks callbacks);

  // Reads the quarantine and the free space.
  Task<absl::Status> LoadState();

  // Refreshes the free space, probes the disk and persists the fence, until the disk is replaced.
  Task<> RunChecks();
  Task<> RefreshSpace();

  // Returns Unavailable while an operation has been pending for longer than the stall timeout.
  absl::Status CheckResponsive() const;
  // Like CheckResponsive(), but succeeds while reads keep completing. The disk may have the only
  // good replica, and background work, which it still refuses, may be what fills its queue.
  absl::Status CheckServesReads() const;

  CorruptionScore& GetCorruptionScore() { return corruption_score_; }

  // Accounts for `bytes` of new data, or returns ResourceExhausted if `use` does not allow them.
  // Returns Unavailable if the disk is quarantined, so that it acknowledges no write.
  absl::Status ReserveSpace(uint64_t bytes, SpaceUse use = SpaceUse::kOrdinary);

  // Keeps `bytes` of a queued write reserved across RefreshSpace(), whose sample of the file system
  // may lack them, until the result is destroyed.
  [[nodiscard]] auto TrackPendingWrite(uint64_t bytes) {
    started_write_bytes_ += bytes;
    return absl::Cleanup([this, bytes] { finished_write_bytes_ += bytes; });
  }

  // New chunks stop before writes do, so that open chunks can usually be completed.
  bool HasSpaceForNewChunks() const { return space_.available_bytes > GetMinAvailableBytes(); }

  // Makes the disk unhealthy until a probe succeeds.
  void RecordProbeFailure();

  // True once probes have failed for a long time or for the dead timeout, until one succeeds.
  bool HasFailed() const;
  // Ignores zero, which means that the masters have not stated `dead_timeout`.
  void SetDeadTimeout(Duration dead_timeout) {
    if (dead_timeout > Duration()) dead_timeout_ = dead_timeout;
  }

  // Sets all fields but the disk id.
  // Call once for each heartbeat: it adds a sample to the mean wait and to the failing balance.
  proto::DiskHealth GetHealth(Duration max_failing_balance);
  void ExportMetrics() const;

 private:
  Task<> ProbeDisk();
  void QuarantineDisk();
  Task<absl::Status> PersistQuarantine();
  bool IsUnhealthy() const;
  uint64_t GetReserveBytes() const;
  uint64_t GetMinAvailableBytes() const { return 2 * GetReserveBytes(); }

  Device& device_;
  Runtime& runtime_;
  FenceFile& fence_file_;
  const StampFence& fence_;
  const std::string path_;
  const ChunkserverSettings settings_;
  const Callbacks callbacks_;
  prometheus::Gauge& available_bytes_metric_;
  prometheus::Gauge& unhealthy_metric_;
  CorruptionScore corruption_score_{device_};
  DiskSpace space_;
  // Totals of TrackPendingWrite().
  uint64_t started_write_bytes_ = 0;
  uint64_t finished_write_bytes_ = 0;
  // The bytes of the writes that were pending while `space_` was sampled.
  uint64_t unsampled_write_bytes_ = 0;
  Duration dead_timeout_ = Duration::max();
  Duration mean_wait_{};
  // See DiskHealth.failing_balance_seconds.
  Duration failing_balance_{};
  // The time with an overdue operation, less a part of the other time.
  Duration slow_balance_{};
  TimePoint sample_time_ = runtime_.GetTime();
  uint64_t probed_error_count_ = 0;
  TimePoint next_probe_time_;
  bool is_quarantined_ = false;
  bool is_quarantine_durable_ = false;
  std::optional<TimePoint> first_probe_failure_time_;
};

}  // namespace rackfs
