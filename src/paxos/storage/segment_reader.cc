#include "paxos/storage/segment_reader.h"

#include <algorithm>

#include "common/status.h"

namespace rackfs::paxos {
namespace {

constexpr uint64_t kBlockBytes = Buffer::kAlignment;

// Appends the range to `output`. Bisects a range with an I/O error down to single blocks.
Task<absl::Status> ReadBlocks(File& file, uint64_t first_block, uint64_t block_count,
                              ReadErrorPolicy policy, std::string& output) {
  const absl::StatusOr<Buffer> bytes =
      co_await file.Read(first_block * kBlockBytes, block_count * kBlockBytes);
  if (bytes.ok()) output += bytes->GetView();
  if (!absl::IsInternal(bytes.status()) || policy == ReadErrorPolicy::kFail) {
    co_return bytes.status();
  }
  if (block_count <= 1) {
    output.append(block_count * kBlockBytes, '\xff');
    co_return absl::OkStatus();
  }
  const uint64_t half_count = block_count / 2;
  CO_RETURN_IF_ERROR(co_await ReadBlocks(file, first_block, half_count, policy, output));
  co_return co_await ReadBlocks(file, first_block + half_count, block_count - half_count, policy,
                                output);
}

}  // namespace

Task<absl::StatusOr<std::string>> ReadSegment(File& file, std::optional<uint64_t> length,
                                              ReadErrorPolicy policy) {
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file.GetSize());
  const uint64_t block_count =
      (std::min(size, length.value_or(size)) + kBlockBytes - 1) / kBlockBytes;
  std::string bytes;
  CO_RETURN_IF_ERROR(co_await ReadBlocks(file, 0, block_count, policy, bytes));
  co_return bytes;
}

}  // namespace rackfs::paxos
