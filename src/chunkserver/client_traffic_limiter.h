#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "runtime/network.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Keeps the client traffic of a chunkserver from overflowing the FIFO queues that it shares with
// repair. It is active only while repair runs and a stream of this server has recently lost
// packets.
//
// While it is active, the streams that are not assured share one send window. Each sends a slice of
// its share, and the next one when that is mostly acknowledged or has had its time at the
// guaranteed rate. So a server uses any idle bandwidth but adds little to a queue, and a stream
// within the rack does not wait for those on a full uplink. The receive windows of those streams
// share two such windows. journal/repair-on-fifo-links.md has the measurements.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive the operations of its streams.
class ClientTrafficLimiter {
 public:
  explicit ClientTrafficLimiter(Runtime& runtime);

  // `guaranteed_bytes_per_second` is zero while no repair runs, which disables the limiter.
  void SetGuaranteedRate(uint64_t guaranteed_bytes_per_second);

  // Returns a stream that is subject to the limit until Stream::MarkAsAssured().
  std::shared_ptr<Stream> WrapStream(std::shared_ptr<Stream> stream);

  bool IsActive() const;

  // Returns the time by which the current senders can delay each window of another one.
  Duration GetQueueDelay() const;

  // Returns the bytes that assured streams have retransmitted during repair since the last call.
  uint64_t TakeAssuredRetransmittedBytes();

 private:
  class LimitedStream;

  uint64_t GetWindowBytes() const;

  Runtime& runtime_;
  uint64_t guaranteed_bytes_per_second_ = 0;
  TimePoint active_until_ = TimePoint::min();
  // In fixed units, because its bytes follow the guaranteed rate.
  Semaphore send_window_;
  // The streams that are sending a slice or waiting to.
  uint64_t sender_count_ = 0;
  // The streams that are waiting for the rest of a payload.
  uint64_t receiver_count_ = 0;
  // The assured streams that may have unacknowledged payload.
  std::vector<std::weak_ptr<LimitedStream>> assured_senders_;
};

}  // namespace rackfs
