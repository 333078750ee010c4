#include "s3/md5_workers.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "common/constants.h"
#include "runtime/linux/system_call.h"

namespace rackfs::s3 {
namespace {

// Hashing a smaller block takes little longer than waking a thread.
constexpr size_t kMinQueuedBlockBytes = 128 * kKiB;
// One thread with full lanes hashes more than this many cores can receive and store.
constexpr size_t kCoreCountPerVectorThread = 4;

}  // namespace

Md5Workers& Md5Workers::GetInstance() {
  static auto* const workers = new Md5Workers(std::max<size_t>(
      1, GetAvailableCoreCount() / (Md5State::HasVectorLanes() ? kCoreCountPerVectorThread : 1)));
  return *workers;
}

Md5Workers::~Md5Workers() {
  const MutexLock lock(mutex_);
  is_stopping_ = true;
  arrival_.notify_all();
}

void Md5Workers::AddBlock(const std::shared_ptr<Stream>& stream, Buffer block) {
  MutexLock lock(mutex_);
  while (stream->blocks_.size() == kMaxPendingBlocks) stream->progress_.wait(lock);
  if (stream->blocks_.empty()) {
    const bool is_small = block.size() < kMinQueuedBlockBytes;
    if (!is_small && busy_thread_count_ + queue_.size() >= threads_.size()) TryStartThread();
    if (is_small || threads_.empty()) {
      lock.unlock();
      stream->state_.AddBytes(block.GetView());
      return;
    }
    queue_.push_back(stream);
    arrival_.notify_one();
  }
  stream->blocks_.push_back(std::move(block));
}

std::string Md5Workers::FinishDigest(Stream& stream) {
  MutexLock lock(mutex_);
  while (!stream.blocks_.empty()) stream.progress_.wait(lock);
  lock.unlock();
  return stream.state_.FinishDigest();
}

void Md5Workers::TryStartThread() {
  if (threads_.size() == max_thread_count_) return;
  try {
    threads_.emplace_back(&Md5Workers::RunThread, this);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next block retries.
  }
}

void Md5Workers::RunThread() {
  const size_t max_lane_count = Md5State::HasVectorLanes() ? Md5State::kMaxLaneCount : 1;
  MutexLock lock(mutex_);
  while (!is_stopping_) {
    if (queue_.empty()) {
      arrival_.wait(lock);
      continue;
    }
    // A single lane is the fastest, so the free threads divide the queue among them.
    const size_t free_thread_count = threads_.size() - busy_thread_count_++;
    const size_t lane_count =
        std::min(max_lane_count, (queue_.size() + free_thread_count - 1) / free_thread_count);
    std::vector<std::shared_ptr<Stream>> streams;
    std::vector<Md5State::Lane> lanes;
    for (; lanes.size() < lane_count; queue_.pop_front()) {
      Stream& stream = *streams.emplace_back(std::move(queue_.front()));
      lanes.push_back({&stream.state_, stream.blocks_.front().GetView()});
    }
    if (!queue_.empty()) arrival_.notify_one();
    lock.unlock();
    Md5State::AddLanes(lanes);
    lock.lock();
    --busy_thread_count_;
    for (size_t index = 0; index < lane_count; ++index) {
      std::deque<Buffer>& blocks = streams[index]->blocks_;
      blocks.front() = blocks.front().Slice(blocks.front().size() - lanes[index].bytes.size());
      if (blocks.front().empty()) {
        blocks.pop_front();
        streams[index]->progress_.notify_one();
      }
      if (!blocks.empty()) queue_.push_back(std::move(streams[index]));
    }
  }
}

}  // namespace rackfs::s3
