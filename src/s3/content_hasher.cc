#include "s3/content_hasher.h"

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/system/system_error.hpp>

#include "common/constants.h"

namespace rackfs::s3 {
namespace {

// Hashing a smaller block takes little longer than starting a thread.
constexpr size_t kMinThreadedBlockBytes = 128 * kKiB;

// Returns null if the process has reached its limit of threads.
std::unique_ptr<boost::asio::thread_pool> TryStartThread() try {
  return std::make_unique<boost::asio::thread_pool>(1);
} catch (const boost::system::system_error&) {
  return nullptr;
}

}  // namespace

ContentHasher::ContentHasher(const std::set<Algorithm>& other_algorithms) {
  for (const Algorithm algorithm : other_algorithms) other_hashers_.emplace(algorithm, algorithm);
}

ContentHasher::~ContentHasher() = default;

void ContentHasher::AddBlock(const Buffer& block) {
  if (!md5_thread_ && block.size() >= kMinThreadedBlockBytes) {
    md5_thread_ = TryStartThread();
  }
  if (pending_blocks_.size() == kMaxPendingBlocks) {
    pending_blocks_.front().get();
    pending_blocks_.pop_front();
  }
  const auto update_md5 = [this, block] { md5_hasher_.AddBytes(block.GetView()); };
  if (md5_thread_) {
    pending_blocks_.push_back(
        boost::asio::post(*md5_thread_, std::packaged_task<void()>(update_md5)));
  } else {
    update_md5();
  }
  for (auto& [algorithm, hasher] : other_hashers_) hasher.AddBytes(block.GetView());
}

std::map<Algorithm, std::string> ContentHasher::FinishDigests() {
  if (md5_thread_) md5_thread_->join();
  std::map<Algorithm, std::string> digests = {{Algorithm::kMd5, md5_hasher_.FinishDigest()}};
  for (auto& [algorithm, hasher] : other_hashers_) digests[algorithm] = hasher.FinishDigest();
  return digests;
}

}  // namespace rackfs::s3
