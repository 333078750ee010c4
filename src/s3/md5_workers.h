#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "rackfs/buffer.h"
#include "s3/md5_state.h"

namespace rackfs::s3 {

// Computes the MD5 of streams in the background. Each stream has a thread to itself while there are
// enough, and beyond that streams share the vector lanes of one. See journal/gateway-throughput.md.
//
// Thread ownership: thread-safe, but each stream belongs to one caller at a time.
class Md5Workers {
 public:
  static constexpr size_t kMaxPendingBlocks = 4;

  class Stream {
    friend class Md5Workers;

    // Belongs to the caller while `blocks_` is empty, and otherwise to the workers.
    Md5State state_;
    // Guarded by Md5Workers::mutex_.
    std::deque<Buffer> blocks_;
    std::condition_variable progress_;
  };

  // The workers of this process.
  static Md5Workers& GetInstance();

  // Threads start on demand. If the system refuses the first one, the callers compute the digests.
  explicit Md5Workers(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~Md5Workers();

  // Blocks while `stream` has kMaxPendingBlocks.
  void AddBlock(const std::shared_ptr<Stream>& stream, Buffer block);
  // Waits for the pending blocks. Call at most once for a stream.
  std::string FinishDigest(Stream& stream);

 private:
  void TryStartThread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RunThread();

  const size_t max_thread_count_;
  Mutex mutex_;
  std::condition_variable arrival_;
  // The streams that have blocks and no thread.
  std::deque<std::shared_ptr<Stream>> queue_ ABSL_GUARDED_BY(mutex_);
  size_t busy_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::s3
