#include "chunkserver/disk/disk_monitor.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

namespace rackfs {
namespace {

constexpr int kWaitSampleCount = 12;

constexpr Duration kCheckInterval = 1s;

// A disk has failed when probes have failed for this multiple of the stall timeout.
constexpr int kFailureTimeoutFactor = 12;

// The longest time between probes, as a multiple of the stall timeout.
constexpr int kProbeIntervalFactor = 2;

// An operation is overdue after this time plus a multiple of the modelled duration of those that
// run.
constexpr Duration kOverdueDelay = 1s;
constexpr int kOverdueFactor = 4;
// A disk is slow while the balance is at least kMinSlowBalance. An idle disk has only its probes,
// so the balance falls kSlowRecoveryDivisor times more slowly than it rises.
constexpr Duration kMinSlowBalance = 1s;
constexpr Duration kMaxSlowBalance = 8s;
constexpr int kSlowRecoveryDivisor = 4;

constexpr uint64_t kMaxReservePercent = 2;

}  // namespace

DiskMonitor::DiskMonitor(Device& device, FenceFile& fence_file, const StampFence& fence,
                         std::string path, const ChunkserverSettings& settings, Callbacks callbacks)
    : device_(device),
      runtime_(device.GetRuntime()),
      fence_file_(fence_file),
      fence_(fence),
      path_(std::move(path)),
      settings_(settings),
      callbacks_(std::move(callbacks)),
      available_bytes_metric_(GetGauge("rackfs_chunkserver_disk_available_bytes",
                                       "Free space of the disk.", {{"disk", path_}})),
      unhealthy_metric_(GetGauge("rackfs_chunkserver_disk_unhealthy",
                                 "1 while the disk is stalled or failing.", {{"disk", path_}})) {}

Task<absl::Status> DiskMonitor::LoadState() {
  CO_ASSIGN_OR_RETURN(const std::vector<DirectoryEntry> entries,
                      co_await device_.Run(device_.GetDisk().ListDirectory(".")));
  if (std::ranges::count(entries, kQuarantinePath, &DirectoryEntry::name) > 0) {
    QuarantineDisk();
    // The process that created the file may have ended before its sync.
    is_quarantine_durable_ = (co_await PersistQuarantine()).ok();
  }
  co_await corruption_score_.LoadScore();
  co_await RefreshSpace();
  co_return absl::OkStatus();
}

Task<> DiskMonitor::RunChecks() {
  next_probe_time_ = runtime_.GetTime() + kProbeIntervalFactor * settings_.stall_timeout;
  while (!device_.IsReplaced()) {
    if (!is_quarantined_ && corruption_score_.HasReachedLimit()) QuarantineDisk();
    if (is_quarantined_ && !is_quarantine_durable_) {
      is_quarantine_durable_ = (co_await PersistQuarantine()).ok();
    }
    // Removing the quarantine file must suffice to return the disk to service.
    if (is_quarantine_durable_) corruption_score_.ResetScore();
    co_await corruption_score_.PersistScore();
    // Every disk stores the leader. StampWriter stores its applied index on one of them.
    absl::Status fence_status;
    if (!HasSameLeader(fence_file_.GetStoredState(), fence_.GetState())) {
      fence_status = co_await fence_file_.PersistState();
    }
    if (runtime_.GetTime() >= next_probe_time_ || first_probe_failure_time_ ||
        device_.GetErrorCount() != probed_error_count_ || !fence_status.ok()) {
      co_await ProbeDisk();
      next_probe_time_ = runtime_.GetTime() + kProbeIntervalFactor * settings_.stall_timeout;
    }
    co_await runtime_.Sleep(kCheckInterval);
    co_await RefreshSpace();
  }
}

Task<> DiskMonitor::RefreshSpace() {
  const uint64_t sampled_write_bytes = finished_write_bytes_;
  const absl::StatusOr<DiskSpace> space = co_await device_.Run(device_.GetDisk().GetSpace());
  if (!space.ok()) co_return;
  space_ = *space;
  unsampled_write_bytes_ = started_write_bytes_ - sampled_write_bytes;
}

Task<> DiskMonitor::ProbeDisk() {
  probed_error_count_ = device_.GetErrorCount();
  absl::Status status = co_await device_.CheckReadable();
  if (status.ok()) status = co_await device_.SyncReplicaDirectory();
  if (status.ok()) status = co_await callbacks_.verify_identity();
  if (status.ok()) status = co_await fence_file_.PersistState();
  if (status.ok() || GetReason(status) == ErrorReason::kNoSpace) {
    if (first_probe_failure_time_) spdlog::info("disk {} has recovered", path_);
    first_probe_failure_time_.reset();
  } else if (!first_probe_failure_time_) {
    spdlog::error("disk {} is failing: {}", path_, status.ToString());
    RecordProbeFailure();
  }
}

void DiskMonitor::RecordProbeFailure() {
  first_probe_failure_time_ = first_probe_failure_time_.value_or(runtime_.GetTime());
}

void DiskMonitor::QuarantineDisk() {
  spdlog::error(
      "disk {0} damages the replicas that repair writes; replace it, or fix the cause, remove "
      "{0}/{1} and restart the chunkserver",
      path_, kQuarantinePath);
  is_quarantined_ = true;
}

Task<absl::Status> DiskMonitor::PersistQuarantine() {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                      co_await device_.OpenFile(kQuarantinePath, OpenMode::kCreateOrTruncate));
  CO_RETURN_IF_ERROR(co_await device_.SyncFile(*file));
  co_return co_await device_.RunFlush(device_.GetDisk().SyncDirectory("."));
}

absl::Status DiskMonitor::CheckResponsive() const {
  const Duration delay = device_.GetLongestDelay();
  if (delay <= settings_.stall_timeout) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrFormat("disk is stalled: path=%s delay_ms=%d", path_, ToMilliseconds(delay)));
}

absl::Status DiskMonitor::CheckServesReads() const {
  const bool has_progress =
      device_.GetLastReadTime() >= runtime_.GetTime() - settings_.stall_timeout;
  return has_progress ? absl::OkStatus() : CheckResponsive();
}

absl::Status DiskMonitor::ReserveSpace(uint64_t bytes, SpaceUse use) {
  if (is_quarantined_ || corruption_score_.HasReachedLimit()) {
    return absl::UnavailableError(
        absl::StrFormat("disk is quarantined because it damages what it stores: path=%s", path_));
  }
  uint64_t protected_bytes = GetReserveBytes();
  if (use == SpaceUse::kCompaction) protected_bytes /= 2;
  if (use == SpaceUse::kUrgentRepair) protected_bytes /= 4;
  if (space_.available_bytes < bytes + unsampled_write_bytes_ + protected_bytes) {
    return WithReason(absl::ResourceExhaustedError(absl::StrFormat(
                          "disk is full: path=%s bytes=%d available_bytes=%d reserve_bytes=%d",
                          path_, bytes, space_.available_bytes, GetReserveBytes())),
                      ErrorReason::kNoSpace);
  }
  space_.available_bytes -= bytes;
  return absl::OkStatus();
}

bool DiskMonitor::HasFailed() const {
  const Duration timeout = std::min(kFailureTimeoutFactor * settings_.stall_timeout, dead_timeout_);
  return first_probe_failure_time_ && runtime_.GetTime() - *first_probe_failure_time_ > timeout;
}

proto::DiskHealth DiskMonitor::GetHealth(Duration max_failing_balance) {
  proto::DiskHealth health;
  health.set_capacity_bytes(space_.capacity_bytes);
  health.set_available_bytes(space_.available_bytes);
  health.set_is_unhealthy(IsUnhealthy());
  health.set_min_available_bytes(GetMinAvailableBytes());
  health.set_accepts_writes(!health.is_unhealthy() && HasSpaceForNewChunks());
  mean_wait_ += (device_.GetExpectedWait() - mean_wait_) / kWaitSampleCount;
  health.set_mean_wait_us(mean_wait_ / 1us);
  const Duration elapsed_time =
      runtime_.GetTime() - std::exchange(sample_time_, runtime_.GetTime());
  failing_balance_ += health.is_unhealthy() ? elapsed_time : -elapsed_time;
  failing_balance_ = std::clamp(failing_balance_, Duration(), max_failing_balance);
  health.set_failing_balance_seconds(failing_balance_ / 1s);
  const bool is_overdue =
      device_.GetLongestDelay() >
      kOverdueDelay + kOverdueFactor * device_.GetQueue().GetScheduler().GetRunningDuration();
  slow_balance_ += is_overdue ? elapsed_time : -elapsed_time / kSlowRecoveryDivisor;
  slow_balance_ = std::clamp(slow_balance_, Duration(), kMaxSlowBalance);
  health.set_is_slow(slow_balance_ >= kMinSlowBalance);
  return health;
}

void DiskMonitor::ExportMetrics() const {
  available_bytes_metric_.Set(static_cast<double>(space_.available_bytes));
  unhealthy_metric_.Set(IsUnhealthy() ? 1 : 0);
}

bool DiskMonitor::IsUnhealthy() const {
  // A disk whose space could not be read must not count as full, which clients do not retry.
  return first_probe_failure_time_ || is_quarantined_ || space_.capacity_bytes == 0 ||
         !CheckResponsive().ok();
}

uint64_t DiskMonitor::GetReserveBytes() const {
  return std::min(settings_.disk_reserve_bytes, space_.capacity_bytes / 100 * kMaxReservePercent);
}

}  // namespace rackfs
