#include "client/read/read_window.h"

#include <algorithm>
#include <bit>

#include "common/client_buffer_limits.h"
#include "common/coverage_probe.h"

namespace rackfs {
namespace {

// The window grows by each piece for which the application has to wait, up to the bytes that arrive
// in kMaxWindowSeconds. More read-ahead would only lengthen a queue.
constexpr uint64_t kInitialWindowBytes = 4 * kMiB;
constexpr double kMaxWindowSeconds = 1;
// The window of a wide stream must soon reach the next extents. Its pending pieces have a limit of
// their own, so it adds to no queue.
constexpr double kMaxWideWindowSeconds = 2;
constexpr uint64_t kWideGrowthFactor = 32;

// From this window on, pieces from spinning disks are large, which amortizes a seek but
// would slow a stream from flash. See journal/spinning-disks.md.
constexpr uint64_t kMinLargePieceWindowBytes = 2 * kMaxFrameBytes;

// A repair leaves a spinning disk about 0.6 of its bandwidth for pieces that each need a seek.
constexpr double kMinDiskUtilization = 0.5;

// A stream of this width has the rate that the three replicas of one extent can deliver. A wider
// one must start long extents earlier than short ones. See journal/wide-transfers.md.
constexpr uint64_t kExtentWidth = 5;
constexpr uint64_t kMaxLeadFactor = 3;

// A new stream is sized for a multiple of its rate, or it would need four round trips to reach ten
// disks. That gain falls to one at kStartBytesFactor times WriteTuning::min_wide_read_bytes.
constexpr double kMaxStartGain = 4;
constexpr uint64_t kStartBytesFactor = 32;
// There is no gain if the first pieces stay below this fraction of a path, because their disk or
// the client's link is then busy.
constexpr double kMinStartUtilization = 0.3;

// On slower servers, large pieces would delay the next piece of each competing stream for too long.
constexpr double kMaxPieceSeconds = 0.05;
// A disk of a wide stream has one large piece in its queue, one being read and one on its link.
constexpr uint64_t kDiskPieceCount = 3;
// Bounds the number of pending pieces in a file of tiny extents.
constexpr uint64_t kMinChargedBytes = 256 * kKiB;

// One loop receives and verifies several times this rate, but also serves all other operations.
constexpr double kMinFetchWorkerBytesPerSecond = 400e6;
// With fewer descriptors, the event loops and idle connections of the workers could take them all.
constexpr uint64_t kMinFetchWorkerDescriptorLimit = 128;

}  // namespace

uint64_t ComputeLeadBytes(uint64_t window_bytes, size_t width, uint64_t remaining_bytes) {
  // For each byte that one extent delivers, the application takes this many more.
  const uint64_t factor = std::clamp<uint64_t>(width / kExtentWidth, 1, kMaxLeadFactor + 1) - 1;
  // Longer remainders start earlier, in the memory that shorter ones free by starting later.
  return window_bytes - factor * window_bytes / (2 * kMaxLeadFactor) +
         factor * std::min(remaining_bytes, window_bytes);
}

ReadWindow::ReadWindow(ClientContext& context)
    : context_(context), window_bytes_(kInitialWindowBytes) {
  ++context_.memory.read_stream_count;
}

ReadWindow::~ReadWindow() {
  SetWidth(1);
  --context_.memory.read_stream_count;
}

uint64_t ReadWindow::GetWindowBytes() const {
  // Pieces hold their memory while they wait for ClientConfig::max_bytes_per_second.
  return std::min(window_bytes_, 2 * context_.GetStepBytes(window_bytes_));
}

uint64_t ReadWindow::GetLeadBytes(uint64_t remaining_bytes) const {
  return ComputeLeadBytes(GetWindowBytes(), width_, remaining_bytes);
}

uint64_t ReadWindow::GetNarrowWindowBytes() const {
  const MemoryBudget& memory = context_.memory;
  return std::min(
      {GetWindowBytes(), kMaxReadWindowBytes, memory.read_ahead_bytes / memory.read_stream_count});
}

uint64_t ReadWindow::GetMaxPieceBytes() const {
  const ReadHealth& health = context_.read_health;
  const bool amortizes_seeks =
      (rate_.GetDeliveredBytes() > 0 && health.PrefersLargeReads()) ||
      (health.HasSeeks() && GetNarrowWindowBytes() >= kMinLargePieceWindowBytes);
  return context_.GetStepBytes(amortizes_seeks ? GetLargePieceBytes() : kFrameBytes);
}

bool ReadWindow::HasCapacity() const {
  return !IsWide() || pending_bytes_ < width_ * GetMaxDiskBytes();
}

std::optional<DiskId> ReadWindow::ChooseDisk(const proto::LocatedExtent& extent) {
  if (!IsWide() || extent.replicas().empty()) return 0;
  for (const size_t index : context_.read_health.ListUsableReplicas(extent.replicas())) {
    const DiskId disk_id = extent.replicas(static_cast<int>(index)).disk_id();
    const auto entry = pending_bytes_by_disk_.find(disk_id);
    if (entry == pending_bytes_by_disk_.end() || entry->second < GetMaxDiskBytes()) return disk_id;
  }
  return std::nullopt;
}

ReadWindow::Fetch ReadWindow::StartFetch(DiskId disk_id, uint64_t length) {
  length = std::max(length, kMinChargedBytes);
  pending_bytes_ += length;
  pending_bytes_by_disk_[disk_id] += length;
  // The workers have connections of their own, so a wide stream changes to them early and once.
  uses_fetch_workers_ =
      (uses_fetch_workers_ && IsWide()) ||
      (rate_.GetDeliveredBytes() >= context_.write_tuning.min_wide_read_bytes &&
       GetTargetBytesPerSecond() >= kMinFetchWorkerBytesPerSecond &&
       context_.runtime.GetNetwork().GetDescriptorLimit() >= kMinFetchWorkerDescriptorLimit);
  return {{disk_id, uses_fetch_workers_}, length, rate_.StartRequest(context_.runtime.GetTime())};
}

void ReadWindow::FinishFetch(const Fetch& fetch, uint64_t received_bytes, bool is_popular) {
  pending_bytes_ -= fetch.length;
  const auto entry = pending_bytes_by_disk_.find(fetch.route.disk_id);
  entry->second -= fetch.length;
  if (entry->second == 0) pending_bytes_by_disk_.erase(entry);
  rate_.FinishRequest(fetch.request, received_bytes, context_.runtime.GetTime());
  if (rate_.GetDeliveredBytes() <= 2 * context_.write_tuning.min_wide_read_bytes) {
    has_fast_start_ |= rate_.GetBytesPerSecond() >=
                       kMinStartUtilization * context_.read_health.GetPath().GetBytesPerSecond();
  }
  if (is_popular) {
    // Consecutive pieces come from different servers anyway, and their queues are long.
    SetWidth(1);
  } else if (rate_.GetDeliveredBytes() >= context_.write_tuning.min_wide_read_bytes) {
    SetWidth(
        context_.read_health.GetPath().GetWidth(GetTargetBytesPerSecond(), kMinDiskUtilization));
  }
  LimitWindow();
}

void ReadWindow::SetMinWindow(uint64_t byte_count) {
  min_window_bytes_ = std::max(kFrameBytes, byte_count / kFrameBytes * kFrameBytes);
  window_bytes_ = std::max(window_bytes_, min_window_bytes_);
}

void ReadWindow::RecordWait(uint64_t length) {
  window_bytes_ += IsWide() ? kWideGrowthFactor * length : length;
  LimitWindow();
}

void ReadWindow::LimitWindow() {
  // Before the first piece has ended, there is no rate.
  if (rate_.GetDeliveredBytes() == 0) return;
  const auto rate_bytes =
      static_cast<uint64_t>(IsWide() ? GetTargetBytesPerSecond() * kMaxWideWindowSeconds
                                     : rate_.GetBytesPerSecond() * kMaxWindowSeconds);
  const uint64_t memory_bytes =
      kMaxReadWindowBytes + (IsWide() ? context_.memory.GetWideReadShare() : 0);
  // A piece starts anywhere within the window, so a fraction would admit another one.
  window_bytes_ = std::max(min_window_bytes_, std::min({window_bytes_, memory_bytes, rate_bytes}) /
                                                  kFrameBytes * kFrameBytes);
}

double ReadWindow::GetTargetBytesPerSecond() const {
  const double rate = rate_.GetBytesPerSecond();
  if (!has_fast_start_ || context_.read_health.PrefersLargeReads()) return rate;
  const auto start_bytes =
      static_cast<double>(kStartBytesFactor * context_.write_tuning.min_wide_read_bytes);
  return rate * std::clamp(start_bytes / static_cast<double>(rate_.GetDeliveredBytes()), 1.0,
                           kMaxStartGain);
}

uint64_t ReadWindow::GetLargePieceBytes() const {
  const double bandwidth = context_.read_health.GetPath().GetConfiguredBytesPerSecond();
  return std::clamp(std::bit_floor(static_cast<uint64_t>(bandwidth * kMaxPieceSeconds)),
                    kFrameBytes, kMaxFrameBytes);
}

uint64_t ReadWindow::GetMaxDiskBytes() const {
  const PathEstimator& path = context_.read_health.GetPath();
  // A longer queue for a distant disk would only wait for the connection, which may be a slow one.
  const bool is_limited_by_round_trip =
      path.GetBytesPerSecond() < path.GetConfiguredBytesPerSecond() &&
      !context_.read_health.HasSeeks();
  if (is_limited_by_round_trip) return 2 * path.GetRoundTripBytes() + kFrameBytes;
  return kDiskPieceCount * GetLargePieceBytes() + path.GetRoundTripBytes();
}

void ReadWindow::SetWidth(size_t width) {
  if (IsWide()) --context_.memory.wide_read_stream_count;
  width_ = width;
  if (!IsWide()) return;
  RACKFS_COVERAGE_PROBE("read.wide");
  ++context_.memory.wide_read_stream_count;
}

}  // namespace rackfs
