#include "chunkserver/client_traffic_limiter.h"

#include <algorithm>
#include <deque>
#include <vector>

#include "chunkserver/resource_limits.h"
#include "common/buffer_sequence.h"
#include "common/constants.h"
#include "common/server_identity.h"
#include "common/status.h"

namespace rackfs {
namespace {

// A window takes this long at the current rate. The queueing delay is about the same.
constexpr Duration kWindowDuration = 8ms;
// A read crosses at most one uplink and an append two, so a read gets this fraction of a window.
constexpr uint64_t kReadSliceDivisor = 2;
constexpr uint64_t kMinSliceBytes = 8 * kKiB;
// The kernel has no notification for acknowledgements.
constexpr Duration kPollInterval = 1ms;
// Smaller transfers are requests and acknowledgements, which are never delayed.
constexpr uint64_t kMinLimitedBytes = 4 * kKiB;
// While the limiter is enabled but not active, a write checks for loss after this many windows.
constexpr uint64_t kWindowsPerUnlimitedWrite = 16;

// A peer may delay its acknowledgement of this many segments.
constexpr uint64_t kDelayedSegmentCount = 2;
constexpr uint64_t kMinWindowSegmentCount = 4;

// Loss is at least this many retransmissions between two samples. A tail loss probe is one.
constexpr uint64_t kMinLostSegmentCount = 3;
// Lost bytes fill a bucket that drains at this fraction of the current rate. Loss is heavy if
// draining it takes longer than this time.
constexpr double kToleratedLossFraction = 0.02;
constexpr Duration kHeavyLossDrainTime = 2s;
constexpr Duration kMinSampleInterval = 50ms;
constexpr Duration kMaxSampleInterval = 1s;
// The limit prevents the loss that activates it, so it must last much longer than its reaction
// time.
constexpr Duration kActiveDuration = 30s;

// The streams report one overflow of a queue at different times.
constexpr Duration kMinDecreaseInterval = 2 * kMinSampleInterval;
constexpr Duration kMinIncreaseInterval = 500ms;
// From this payload on, an uplink is full. One that the limit keeps from overflowing exceeds it.
constexpr double kFullUplinkUtilization = 0.85;

uint64_t CountBytes(const std::vector<Buffer>& parts) {
  uint64_t byte_count = 0;
  for (const Buffer& part : parts) byte_count += part.size();
  return byte_count;
}

}  // namespace

class ClientTrafficLimiter::LimitedStream : public Stream,
                                            public std::enable_shared_from_this<LimitedStream> {
 public:
  LimitedStream(ClientTrafficLimiter& limiter, std::shared_ptr<Stream> stream)
      : limiter_(limiter), stream_(std::move(stream)) {}

  Task<absl::StatusOr<size_t>> Read(Buffer destination, size_t minimum_bytes) override {
    if (is_assured_ || !(limiter_.IsActive() || limiter_.AreReceiveWindowsShared())) {
      if (std::exchange(has_window_limit_, false)) stream_->LimitReceiveWindow(0);
    } else if (minimum_bytes >= kMinLimitedBytes) {
      return ReadWithinWindow(std::move(destination), minimum_bytes);
    }
    return stream_->Read(std::move(destination), minimum_bytes);
  }

  Task<absl::Status> Write(std::vector<Buffer> parts) override {
    if (limiter_.bytes_per_second_ == 0) return stream_->Write(std::move(parts));
    DetectLoss();
    if (!is_assured_ && CountBytes(parts) >= kMinLimitedBytes) return WriteSlices(std::move(parts));
    return stream_->Write(std::move(parts));
  }

  void Close() override { stream_->Close(); }

  void MarkAsAssured() override {
    is_assured_ = true;
    stream_->MarkAsAssured();
  }

  TransportState GetTransportState() const override { return stream_->GetTransportState(); }
  void LimitReceiveWindow(uint64_t byte_count) override { stream_->LimitReceiveWindow(byte_count); }
  const std::string& GetIdentity() const override { return stream_->GetIdentity(); }

 private:
  bool IsLimited() const { return !is_assured_ && limiter_.IsActive(); }

  Task<absl::StatusOr<size_t>> ReadWithinWindow(Buffer destination, size_t minimum_bytes) {
    const std::shared_ptr<LimitedStream> self = shared_from_this();
    has_window_limit_ = true;
    ++limiter_.receiver_count_;
    size_t total_bytes = 0;
    absl::StatusOr<size_t> result = 0;
    // The kernel overwrites the limit when it tunes the buffer, and for a long read.
    while (result.ok() && total_bytes < minimum_bytes) {
      const uint64_t share_count =
          limiter_.AreReceiveWindowsShared() ? limiter_.receiver_count_ : 1;
      const uint64_t window_bytes =
          std::max(2 * limiter_.GetWindowBytes() / share_count,
                   kMinWindowSegmentCount * GetTransportState().segment_bytes);
      stream_->LimitReceiveWindow(window_bytes);
      result = co_await stream_->Read(destination.Slice(total_bytes),
                                      std::min(minimum_bytes - total_bytes, window_bytes));
      total_bytes += result.value_or(0);
    }
    --limiter_.receiver_count_;
    CO_RETURN_IF_ERROR(result.status());
    co_return total_bytes;
  }

  Task<absl::Status> WriteSlices(std::vector<Buffer> parts) {
    const std::shared_ptr<LimitedStream> self = shared_from_this();
    std::deque<Buffer> remaining_parts(parts.begin(), parts.end());
    for (uint64_t remaining_bytes = CountBytes(parts); remaining_bytes > 0; DetectLoss()) {
      const uint64_t slice_bytes = GetSliceBytes();
      // The frame header of a payload of whole slices does not get a slice of its own.
      const uint64_t byte_count =
          remaining_bytes >= slice_bytes + kMinLimitedBytes ? slice_bytes : remaining_bytes;
      std::vector<Buffer> slice = TakePrefix(remaining_parts, byte_count);
      auto write = IsLimited() ? WriteSlice(std::move(slice)) : stream_->Write(std::move(slice));
      CO_RETURN_IF_ERROR(co_await write);
      remaining_bytes -= byte_count;
    }
    co_return absl::OkStatus();
  }

  uint64_t GetSliceBytes() const {
    const uint64_t window_bytes = limiter_.GetWindowBytes();
    if (!IsLimited()) return kWindowsPerUnlimitedWrite * window_bytes;
    const bool is_forwarding = GetIdentity().starts_with(kServerIdentityPrefix);
    if (is_forwarding || limiter_.IsOverloaded()) return window_bytes;
    return std::max(kMinSliceBytes, window_bytes / kReadSliceDivisor);
  }

  Task<absl::Status> WriteSlice(std::vector<Buffer> slice) {
    Runtime& runtime = limiter_.runtime_;
    const uint64_t slice_bytes = GetSliceBytes();
    // A whole slice gets the time of a window.
    const Duration timeout = FromSeconds(
        static_cast<double>(CountBytes(slice) * limiter_.GetWindowBytes()) /
        static_cast<double>(slice_bytes) / static_cast<double>(limiter_.bytes_per_second_));
    Semaphore::Permit stream_lock = co_await slice_mutex_.Acquire();
    // A stream that cannot send now would waste its turn.
    while (IsLimited() && GetTransportState().unsent_bytes >= slice_bytes) {
      co_await runtime.Sleep(kWindowDuration / 2);
    }
    Semaphore::Permit server_lock;
    if (limiter_.IsOverloaded()) server_lock = co_await limiter_.slice_mutex_.Acquire();
    runtime.Spawn(HoldLocksUntilAcknowledged(shared_from_this(), std::move(stream_lock),
                                             std::move(server_lock), slice_bytes / 2,
                                             runtime.GetTime() + timeout));
    is_writing_ = true;
    const absl::Status status = co_await stream_->Write(std::move(slice));
    is_writing_ = false;
    co_return status;
  }

  // Runs beside the write of a slice, which can block beyond `deadline`.
  Task<> HoldLocksUntilAcknowledged([[maybe_unused]] std::shared_ptr<LimitedStream> self,
                                    [[maybe_unused]] Semaphore::Permit stream_lock,
                                    [[maybe_unused]] Semaphore::Permit server_lock,
                                    uint64_t max_bytes_in_flight, TimePoint deadline) {
    Runtime& runtime = limiter_.runtime_;
    while (runtime.GetTime() < deadline &&
           (is_writing_ || GetBytesInFlight() > max_bytes_in_flight)) {
      co_await runtime.SleepUntil(std::min(deadline, runtime.GetTime() + kPollInterval));
    }
  }

  uint64_t GetBytesInFlight() const {
    const TransportState state = GetTransportState();
    const uint64_t segment_count = state.unacknowledged_segment_count;
    return state.unsent_bytes +
           (segment_count > kDelayedSegmentCount ? segment_count * state.segment_bytes : 0);
  }

  void DetectLoss() {
    const TimePoint now = limiter_.runtime_.GetTime();
    if (now < sample_time_ + kMinSampleInterval) return;
    const TransportState state = GetTransportState();
    if (now < sample_time_ + kMaxSampleInterval &&
        state.lost_segment_count >= lost_segment_count_ + kMinLostSegmentCount) {
      limiter_.RecordLoss((state.lost_segment_count - lost_segment_count_) * state.segment_bytes,
                          is_assured_);
    }
    sample_time_ = now;
    lost_segment_count_ = state.lost_segment_count;
  }

  ClientTrafficLimiter& limiter_;
  const std::shared_ptr<Stream> stream_;
  bool is_assured_ = false;
  Semaphore slice_mutex_{limiter_.runtime_, 1};
  bool is_writing_ = false;
  bool has_window_limit_ = false;
  TimePoint sample_time_ = TimePoint::min();
  uint64_t lost_segment_count_ = 0;
};

void ClientTrafficLimiter::UpdateLimits(const BandwidthEstimate& estimate, bool is_repair_active) {
  const TimePoint now = runtime_.GetTime();
  const bool is_uplink_full = estimate.uplink_utilization >= kFullUplinkUtilization;
  const uint64_t max_rate = GetGuaranteedClientRate(estimate.host_share);
  is_uplink_oversubscribed_ = estimate.rack_share < estimate.host_share;
  min_bytes_per_second_ =
      GetGuaranteedClientRate(is_uplink_full ? estimate.guaranteed_rate : estimate.available_rate);
  if (!IsActive() && !AreReceiveWindowsShared()) {
    bytes_per_second_ = max_rate;
  } else if (!is_uplink_full && now >= rate_change_time_ + kMinIncreaseInterval) {
    bytes_per_second_ *= 2;
    rate_change_time_ = now;
  }
  bytes_per_second_ = std::min(std::max(bytes_per_second_, min_bytes_per_second_), max_rate);
  if (!is_repair_active) bytes_per_second_ = 0;
}

std::shared_ptr<Stream> ClientTrafficLimiter::WrapStream(std::shared_ptr<Stream> stream) {
  return std::make_shared<LimitedStream>(*this, std::move(stream));
}

bool ClientTrafficLimiter::IsActive() const {
  return bytes_per_second_ > 0 && runtime_.GetTime() < active_until_;
}

Task<absl::Status> ClientTrafficLimiter::WaitForQueuedSlices(TeamId team_id) {
  const auto entry = team_probe_counts_.find(team_id);
  const uint64_t team_count = entry == team_probe_counts_.end() ? 0 : entry->second;
  if (probe_count_ + team_count >= kMaxProbeCount) {
    co_return MakeOverloadedError(
        absl::StrFormat("too many pending link probes: probe_count=%d team_probe_count=%d",
                        probe_count_, team_count),
        kWindowDuration);
  }
  ++probe_count_;
  ++team_probe_counts_[team_id];
  co_await slice_mutex_.Acquire();
  --probe_count_;
  if (--team_probe_counts_[team_id] == 0) team_probe_counts_.erase(team_id);
  co_return absl::OkStatus();
}

void ClientTrafficLimiter::RecordLoss(uint64_t byte_count, bool is_assured) {
  if (bytes_per_second_ == 0) return;
  const TimePoint now = runtime_.GetTime();
  loss_drain_time_ = std::max(loss_drain_time_, now) +
                     FromSeconds(static_cast<double>(byte_count) / kToleratedLossFraction /
                                 static_cast<double>(bytes_per_second_));
  DecreaseRate();
  if (is_uplink_oversubscribed_ || is_assured) active_until_ = now + kActiveDuration;
  if (loss_drain_time_ <= now + kHeavyLossDrainTime) return;
  loss_drain_time_ = now + kHeavyLossDrainTime;
  overloaded_until_ = active_until_ = now + kActiveDuration;
}

void ClientTrafficLimiter::RecordIncomingLoss(uint64_t byte_count) {
  const TimePoint now = runtime_.GetTime();
  if (byte_count == 0) return;
  // A single retransmission may be a tail loss probe.
  if (now < std::exchange(incoming_loss_time_, now) + kMaxSampleInterval) {
    incoming_loss_until_ = now + kActiveDuration;
    DecreaseRate();
  }
}

void ClientTrafficLimiter::DecreaseRate() {
  const TimePoint now = runtime_.GetTime();
  if (bytes_per_second_ == 0 || now < decrease_time_ + kMinDecreaseInterval) return;
  bytes_per_second_ = std::max(bytes_per_second_ / 2, min_bytes_per_second_);
  rate_change_time_ = decrease_time_ = now;
}

bool ClientTrafficLimiter::AreReceiveWindowsShared() const {
  return IsOverloaded() || (bytes_per_second_ > 0 && runtime_.GetTime() < incoming_loss_until_);
}

bool ClientTrafficLimiter::IsOverloaded() const {
  return IsActive() && runtime_.GetTime() < overloaded_until_;
}

uint64_t ClientTrafficLimiter::GetWindowBytes() const {
  const uint64_t byte_count = bytes_per_second_ / (1s / kWindowDuration);
  return std::max<uint64_t>(byte_count / kMinSliceBytes, 1) * kMinSliceBytes;
}

}  // namespace rackfs
