#pragma once

#include <deque>
#include <future>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "rackfs/buffer.h"
#include "s3/checksums.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace rackfs::s3 {

// Computes the MD5 and other digests of a sequence of blocks. MD5 is the slowest step of an upload,
// so for large content it runs on a thread of its own, at most kMaxPendingBlocks behind the caller.
class ContentHasher {
 public:
  static constexpr size_t kMaxPendingBlocks = 4;

  explicit ContentHasher(const std::set<Algorithm>& other_algorithms);
  ~ContentHasher();

  void AddBlock(const Buffer& block);
  // Call at most once.
  std::map<Algorithm, std::string> FinishDigests();

 private:
  std::map<Algorithm, Hasher> other_hashers_;
  Hasher md5_hasher_{Algorithm::kMd5};
  std::deque<std::future<void>> pending_blocks_;
  std::unique_ptr<boost::asio::thread_pool> md5_thread_;
};

}  // namespace rackfs::s3
