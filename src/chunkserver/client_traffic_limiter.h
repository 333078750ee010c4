#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "runtime/network.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Keeps the client traffic of a chunkserver from overflowing the FIFO queues that it shares with
// repair. It is active only while repair runs and this server has recently lost many packets.
//
// While it is active, the streams that are not assured send in slices. The next slice starts when
// at most half a slice is unacknowledged, or when the previous one has had its time at the
// guaranteed rate. So a server uses any idle bandwidth but adds little to a queue, and a slow peer
// cannot reduce it below the guaranteed rate. The receive windows of those streams share two
// slices. journal/repair-on-fifo-links.md has the measurements.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive the operations of its streams.
class ClientTrafficLimiter {
 public:
  static constexpr uint64_t kMaxProbeCount = 1024;

  explicit ClientTrafficLimiter(Runtime& runtime)
      : runtime_(runtime), slice_mutex_(runtime, 1, QueueWaitMetric("client_bandwidth")) {}

  // `guaranteed_bytes_per_second` is zero while no repair runs, which disables the limiter.
  void SetGuaranteedRate(uint64_t guaranteed_bytes_per_second);

  // Returns a stream that is subject to the limit until Stream::MarkAsAssured().
  std::shared_ptr<Stream> WrapStream(std::shared_ptr<Stream> stream);

  bool IsActive() const;

  // Waits as long as a new slice would wait behind the others. Returns an error with kOverloaded
  // if kMaxProbeCount calls are waiting.
  Task<absl::Status> WaitForQueuedSlices();

  // Returns the bytes that assured streams have retransmitted during repair since the last call.
  uint64_t TakeAssuredRetransmittedBytes();

 private:
  class LimitedStream;

  void RecordLoss(uint64_t byte_count);
  uint64_t GetSliceBytes() const;
  uint64_t GetBytesInFlight() const;

  // Waits until `stream` may send `byte_count` bytes.
  Task<> AdmitSlice(std::shared_ptr<LimitedStream> stream, uint64_t byte_count);

  Runtime& runtime_;
  uint64_t guaranteed_bytes_per_second_ = 0;
  // When the bucket of lost bytes will be empty.
  TimePoint loss_drain_time_ = TimePoint::min();
  TimePoint active_until_ = TimePoint::min();
  Semaphore slice_mutex_;
  // The pending calls of WaitForQueuedSlices().
  uint64_t probe_count_ = 0;
  // The senders of the latest two slices, and the time at which the latest ends at the guaranteed
  // rate.
  std::array<std::weak_ptr<LimitedStream>, 2> last_senders_;
  TimePoint slice_end_time_;
  // The streams that are waiting for the rest of a payload.
  uint64_t receiver_count_ = 0;
  // The assured streams that may have unacknowledged payload.
  std::vector<std::weak_ptr<LimitedStream>> assured_senders_;
};

}  // namespace rackfs
