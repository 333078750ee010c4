#include "chunkserver/disk/disk_cost_model.h"

#include <algorithm>
#include <bit>

#include "common/constants.h"

namespace rackfs {
namespace {

// The estimates are means over about this many samples.
constexpr int kMaxSampleCount = 16;

// A transfer of this many seek times keeps 86% of the sequential rate.
constexpr double kSeeksPerTransfer = 6;

}  // namespace

DiskCostModel::DiskCostModel(uint64_t bandwidth, Duration max_seek_time)
    : bandwidth_(static_cast<double>(bandwidth)),
      max_seek_time_(max_seek_time),
      seek_time_(max_seek_time) {}

void DiskCostModel::RecordLatency(uint64_t length, Duration latency) {
  sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
  const Duration transfer_time = GetTransferTime(length);
  const Duration seek_time = std::clamp(latency - transfer_time, Duration::zero(), max_seek_time_);
  seek_time_ += (seek_time - seek_time_) / sample_count_;
  if (length == 0) return;
  const double ratio = latency < transfer_time ? ToSeconds(latency) / ToSeconds(transfer_time) : 1;
  duration_ratio_ += (ratio - duration_ratio_) / sample_count_;
}

Duration DiskCostModel::GetTransferTime(uint64_t length) const {
  return FromSeconds(static_cast<double>(length) / bandwidth_);
}

uint64_t DiskCostModel::GetAmortizingBytes(Duration seek_time) const {
  const double bytes = kSeeksPerTransfer * ToSeconds(seek_time) * bandwidth_;
  return std::bit_ceil(static_cast<uint64_t>(std::min(bytes, double{kWriteBurstBytes})));
}

}  // namespace rackfs
