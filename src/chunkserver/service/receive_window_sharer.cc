#include "chunkserver/service/receive_window_sharer.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {

class ReceiveWindowSharer::SharingStream : public Stream,
                                           public std::enable_shared_from_this<SharingStream> {
 public:
  SharingStream(ReceiveWindowSharer& sharer, std::shared_ptr<Stream> stream)
      : sharer_(sharer), stream_(std::move(stream)) {}

  Task<absl::StatusOr<size_t>> Read(Buffer destination, size_t minimum_bytes) override {
    if (is_assured_ || has_explicit_limit_ || sharer_.runtime_.GetTime() >= sharer_.active_until_) {
      if (std::exchange(has_shared_limit_, false)) stream_->LimitReceiveWindow(0);
    } else if (minimum_bytes > kBlockBytes) {
      return ReadWithinShare(std::move(destination), minimum_bytes);
    }
    return stream_->Read(std::move(destination), minimum_bytes);
  }

  Task<absl::Status> Write(std::vector<Buffer> parts) override {
    return stream_->Write(std::move(parts));
  }
  void Close() override { stream_->Close(); }

  void MarkAsAssured() override {
    is_assured_ = true;
    stream_->MarkAsAssured();
  }

  void LimitReceiveWindow(uint64_t byte_count) override {
    has_explicit_limit_ = byte_count > 0;
    has_shared_limit_ = false;
    stream_->LimitReceiveWindow(byte_count);
  }

  TransportState GetTransportState() const override { return stream_->GetTransportState(); }
  const std::string& GetIdentity() const override { return stream_->GetIdentity(); }

 private:
  Task<absl::StatusOr<size_t>> ReadWithinShare(Buffer destination, size_t minimum_bytes) {
    const std::shared_ptr<SharingStream> self = shared_from_this();
    has_shared_limit_ = true;
    ++sharer_.receiver_count_;
    size_t total_bytes = 0;
    absl::StatusOr<size_t> result = 0;
    // The number of receivers changes, and the kernel's buffer tuning can overwrite the limit.
    while (result.ok() && total_bytes < minimum_bytes) {
      const uint64_t window_bytes = sharer_.GetWindowBytes(GetTransportState());
      stream_->LimitReceiveWindow(window_bytes);
      result = co_await stream_->Read(
          destination.Slice(total_bytes),
          std::min(minimum_bytes - total_bytes, std::max(window_bytes, kBlockBytes)));
      total_bytes += result.value_or(0);
    }
    --sharer_.receiver_count_;
    CO_RETURN_IF_ERROR(result.status());
    co_return total_bytes;
  }

  ReceiveWindowSharer& sharer_;
  const std::shared_ptr<Stream> stream_;
  bool is_assured_ = false;
  bool has_explicit_limit_ = false;
  bool has_shared_limit_ = false;
};

std::shared_ptr<Stream> ReceiveWindowSharer::WrapStream(std::shared_ptr<Stream> stream) {
  return std::make_shared<SharingStream>(*this, std::move(stream));
}

uint64_t ReceiveWindowSharer::GetWindowBytes(const TransportState& state) const {
  const Duration window_time = std::max(options_.window_time, state.min_round_trip_time * 3 / 2);
  return std::max(
      options_.link_bytes_per_second * ToMilliseconds(window_time) / 1000 / receiver_count_,
      options_.min_segment_count * state.segment_bytes);
}

}  // namespace rackfs
