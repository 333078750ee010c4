#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <optional>

#include "common/mutex.h"
#include "rackfs/client.h"

namespace rackfs {

// One version of a whole small file, which may still be in transit.
//
// Thread ownership: thread-safe.
class PrefetchedFile {
 public:
  // `reservation` is held for as long as the content.
  explicit PrefetchedFile(std::shared_ptr<void> reservation)
      : reservation_(std::move(reservation)) {}

  // Returns the range, which is shorter than `length` only at the end of the file. Returns nullopt
  // unless the content arrives soon, and `delegation` then shows that it is current. That result
  // discards the content, and so does a read of the last byte. May block.
  std::optional<Buffer> ReadRange(uint64_t offset, uint64_t length,
                                  const ReadDelegation& delegation);

  // `content` is unset after a failure.
  void CompleteFetch(uint64_t version, std::optional<Buffer> content);

 private:
  Mutex mutex_;
  std::condition_variable completion_;
  std::shared_ptr<void> reservation_ ABSL_GUARDED_BY(mutex_);
  bool is_complete_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t version_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<Buffer> content_ ABSL_GUARDED_BY(mutex_);
};

// Fetches a small file while it is being opened, so that its reads need no round trip of their own.
// See journal/mount-round-trips.md.
//
// Thread ownership: thread-safe; no call blocks. Lifetime: `client` must outlive it.
class SmallFilePrefetcher {
 public:
  explicit SmallFilePrefetcher(Client& client) : client_(client) {}

  // Returns null unless `expected_size` is small and fits into the memory limit.
  std::shared_ptr<PrefetchedFile> StartPrefetch(uint64_t file_id, uint64_t expected_size);

 private:
  Client& client_;
  // Shared with the reservations, because a fetch can outlive this object.
  const std::shared_ptr<std::atomic<uint64_t>> reserved_bytes_ =
      std::make_shared<std::atomic<uint64_t>>(0);
};

}  // namespace rackfs
