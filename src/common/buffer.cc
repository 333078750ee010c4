#include "rackfs/buffer.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <map>
#include <vector>

#include "common/check.h"
#include "common/mutex.h"

namespace rackfs {
namespace {

constexpr size_t kMinPooledBytes = 64 << 10;
constexpr size_t kMaxIdleBytes = 64 << 20;

// Recycles large allocations, which malloc would unmap and fault in again for every frame.
class BufferPool {
 public:
  char* Acquire(size_t capacity) {
    {
      const MutexLock lock(mutex_);
      std::vector<char*>& blocks = idle_blocks_[capacity];
      if (!blocks.empty()) {
        char* block = blocks.back();
        blocks.pop_back();
        idle_bytes_ -= capacity;
        return block;
      }
    }
    return AllocateAligned(capacity);
  }

  void Release(char* block, size_t capacity) {
    const MutexLock lock(mutex_);
    // Evicts other sizes first, so that the pool follows a change of workload.
    for (auto& [other_capacity, blocks] : idle_blocks_) {
      while (idle_bytes_ + capacity > kMaxIdleBytes && other_capacity != capacity &&
             !blocks.empty()) {
        std::free(blocks.back());
        blocks.pop_back();
        idle_bytes_ -= other_capacity;
      }
    }
    if (idle_bytes_ + capacity > kMaxIdleBytes) {
      std::free(block);
      return;
    }
    idle_blocks_[capacity].push_back(block);
    idle_bytes_ += capacity;
  }

  static char* AllocateAligned(size_t capacity) {
    void* block = nullptr;
    RACKFS_CHECK(posix_memalign(&block, Buffer::kAlignment, capacity) == 0);
    return static_cast<char*>(block);
  }

 private:
  Mutex mutex_;
  std::map<size_t, std::vector<char*>> idle_blocks_ ABSL_GUARDED_BY(mutex_);
  size_t idle_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

BufferPool& GetPool() {
  static auto* pool = new BufferPool;
  return *pool;
}

// Rounds `size` up to one of eight size classes per power of two.
size_t GetPooledCapacity(size_t size) {
  const size_t step = std::bit_floor(size) / 8;
  return (size + step - 1) / step * step;
}

}  // namespace

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  if (size < kAlignment) {
    auto storage = std::make_shared_for_overwrite<char[]>(size);
    return {std::shared_ptr<char>(storage, storage.get()), size};
  }
  if (size < kMinPooledBytes) {
    return {std::shared_ptr<char>(BufferPool::AllocateAligned(size), std::free), size};
  }
  const size_t capacity = GetPooledCapacity(size);
  const auto release_block = [capacity](char* block) { GetPool().Release(block, capacity); };
  return {std::shared_ptr<char>(GetPool().Acquire(capacity), release_block), size};
}

Buffer Buffer::AllocateZeroed(size_t size) {
  Buffer buffer = Allocate(size);
  std::fill_n(buffer.data(), size, 0);
  return buffer;
}

Buffer Buffer::CopyFrom(std::string_view bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::Concatenate(std::span<const Buffer> parts) {
  if (parts.size() == 1) return parts.front();
  size_t total_size = 0;
  for (const Buffer& part : parts) total_size += part.size();
  Buffer buffer = Allocate(total_size);
  char* output = buffer.data();
  for (const Buffer& part : parts) output = std::copy_n(part.data(), part.size(), output);
  return buffer;
}

Buffer Buffer::Slice(size_t offset, size_t length) const {
  RACKFS_CHECK(offset <= size_ && length <= size_ - offset);
  return {std::shared_ptr<char>(data_, data_.get() + offset), length};
}

}  // namespace rackfs
