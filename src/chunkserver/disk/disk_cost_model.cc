#include "chunkserver/disk/disk_cost_model.h"

#include <algorithm>
#include <bit>

#include "common/constants.h"

namespace rackfs {
namespace {

// The estimates from reads are means over about this many samples.
constexpr int kMaxSampleCount = 16;
constexpr size_t kSyncSampleCount = 32;

// A transfer of this many seek times keeps 86% of the sequential rate.
constexpr double kSeeksPerTransfer = 6;

}  // namespace

DiskCostModel::DiskCostModel(uint64_t bandwidth, Duration max_seek_time)
    : bandwidth_(static_cast<double>(bandwidth)),
      max_seek_time_(max_seek_time),
      read_overhead_(max_seek_time),
      sync_seek_time_(max_seek_time) {}

void DiskCostModel::RecordRead(uint64_t length, Duration service_time) {
  read_count_ = std::min(read_count_ + 1, kMaxSampleCount);
  const Duration transfer_time = GetTransferTime(length);
  // Of two reads that complete together, the first has the service time of both.
  service_time = std::min(service_time, 2 * (max_seek_time_ + transfer_time));
  read_overhead_ += (service_time - transfer_time - read_overhead_) / read_count_;
  const double ratio = ToSeconds(service_time) / ToSeconds(GetSeekTime() + transfer_time + 1ns);
  duration_ratio_ += (ratio - duration_ratio_) / read_count_;
}

void DiskCostModel::RecordSync(Duration latency) {
  if (sync_latencies_.size() == kSyncSampleCount) sync_latencies_.erase(sync_latencies_.begin());
  sync_latencies_.push_back(latency);
  // The lower quartile ignores both waits for a busy CPU and syncs that had nothing to write.
  std::vector<Duration> latencies = sync_latencies_;
  const auto quartile = latencies.begin() + std::ssize(latencies) / 4;
  std::ranges::nth_element(latencies, quartile);
  sync_seek_time_ = std::min(*quartile, max_seek_time_);
}

Duration DiskCostModel::GetTransferTime(uint64_t length) const {
  return FromSeconds(static_cast<double>(length) / bandwidth_);
}

uint64_t DiskCostModel::GetAmortizingBytes(Duration seek_time) const {
  const double bytes = kSeeksPerTransfer * ToSeconds(seek_time) * bandwidth_;
  return std::bit_ceil(static_cast<uint64_t>(std::min(bytes, double{kWriteBurstBytes})));
}

}  // namespace rackfs
