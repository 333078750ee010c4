#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include <absl/status/statusor.h>

#include "common/constants.h"
#include "common/mutex.h"

namespace rackfs::s3 {

// The most memory that one request can occupy.
struct MemoryDemand {
  uint64_t gateway_bytes = 0;
  // Buffered by the client library, which has a limit of its own for each Client.
  uint64_t client_bytes = 0;
};

// Return the demand of transferring an object or part of `size` bytes.
MemoryDemand GetUploadDemand(uint64_t size);
MemoryDemand GetDownloadDemand(uint64_t size);

// Admits requests while their total demand fits a limit. One client gets at most 3/4 of the limit.
//
// Thread ownership: thread-safe. Lifetime: must outlive its reservations.
class MemoryLimiter {
 public:
  static constexpr uint64_t kMinLimitBytes = 512 * kMiB;
  // What one Client buffers apart from the memory of wide transfers, which all clients share.
  static constexpr uint64_t kClientBaseBytes = 256 * kMiB;

  // Releases its memory when it is destroyed.
  using Reservation = std::shared_ptr<void>;

  explicit MemoryLimiter(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Returns SlowDown at once if `demand` does not fit. `client` only identifies the client.
  absl::StatusOr<Reservation> ReserveMemory(const void* client, MemoryDemand demand);

 private:
  void ReleaseMemory(const void* client, MemoryDemand demand);

  const uint64_t limit_bytes_;
  Mutex mutex_;
  uint64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<const void*, MemoryDemand> demands_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::s3
