#include "rackfs/buffer.h"

#include <algorithm>
#include <cstdlib>

#include "common/buffer_pool.h"
#include "common/check.h"

namespace rackfs {
namespace {

constexpr size_t kMinPooledBytes = 64 * kKiB;

}  // namespace

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  if (size < kAlignment) {
    auto storage = std::make_shared_for_overwrite<char[]>(size);
    return {std::shared_ptr<char>(storage, storage.get()), size};
  }
  if (size >= kMinPooledBytes) return {BufferPool::GetInstance().AllocateBytes(size), size};
  void* memory = nullptr;
  RACKFS_CHECK(posix_memalign(&memory, kAlignment, size) == 0);
  return {std::shared_ptr<char>(static_cast<char*>(memory), std::free), size};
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
