#pragma once

#include <cstdint>
#include <memory>

#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rackfs {

// Divides what a link can queue between the TCP receive windows of the streams that are receiving
// a payload. Concurrent bursts otherwise lose so many packets that their connections stall. See
// journal/write-credits.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive the operations of its streams.
class ReceiveWindowSharer {
 public:
  struct Options {
    uint64_t link_bytes_per_second = 0;
    // The windows together hold this much of the link's time, or more for a distant sender.
    Duration window_time = 50ms;
    uint64_t min_segment_count = 4;
    Duration active_duration = 5s;
  };

  ReceiveWindowSharer(Runtime& runtime, const Options& options)
      : runtime_(runtime), options_(options) {}

  // Limits the windows for the next Options::active_duration.
  void StartSharing() { active_until_ = runtime_.GetTime() + options_.active_duration; }

  // Returns a stream that is subject to the limit until Stream::MarkAsAssured().
  std::shared_ptr<Stream> WrapStream(std::shared_ptr<Stream> stream);

 private:
  class SharingStream;

  uint64_t GetWindowBytes(const TransportState& state) const;

  Runtime& runtime_;
  const Options options_;
  TimePoint active_until_ = TimePoint::min();
  uint64_t receiver_count_ = 0;
};

}  // namespace rackfs
