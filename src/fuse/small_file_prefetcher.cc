#include "fuse/small_file_prefetcher.h"

#include <algorithm>

#include "common/clock.h"
#include "common/constants.h"
#include "fuse/posix_mapping.h"
#include "fuse/request_loop.h"

namespace rackfs {
namespace {

// A spinning disk transfers this in a fifth of the time of the seek that any read costs.
constexpr uint64_t kMaxPrefetchedFileBytes = 256 * kKiB;
constexpr uint64_t kMaxReservedBytes = 32 * kMiB;
// During an outage, a read must not occupy a thread, or wait for two timeouts.
constexpr Duration kFetchTimeout = 500ms;

}  // namespace

std::optional<Buffer> PrefetchedFile::ReadRange(uint64_t offset, uint64_t length,
                                                const ReadDelegation& delegation) {
  MutexLock lock(mutex_);
  if (!is_complete_) ReleaseReceiverRole();
  const TimePoint deadline = TimePoint::clock::now() + kFetchTimeout;
  while (!is_complete_) {
    if (completion_.wait_until(lock, deadline) == std::cv_status::timeout) is_complete_ = true;
  }
  const std::optional<ContentState> state = delegation.GetCurrentState();
  std::optional<Buffer> range;
  if (content_ && state && state->version == version_ && offset < content_->size()) {
    range = content_->Slice(offset, std::min(length, content_->size() - offset));
    if (offset + range->size() < content_->size()) return range;
  }
  content_.reset();
  reservation_.reset();
  return range;
}

void PrefetchedFile::CompleteFetch(uint64_t version, std::optional<Buffer> content) {
  const MutexLock lock(mutex_);
  if (std::exchange(is_complete_, true)) return;
  version_ = version;
  content_ = std::move(content);
  completion_.notify_all();
}

std::shared_ptr<PrefetchedFile> SmallFilePrefetcher::StartPrefetch(uint64_t file_id,
                                                                   uint64_t expected_size) {
  if (expected_size == 0 || expected_size > kMaxPrefetchedFileBytes) return nullptr;
  // Also bounds the number of fetches, for which no request has to wait.
  const uint64_t charged_bytes = std::max(expected_size, kBlockBytes);
  const bool fits = (*reserved_bytes_ += charged_bytes) <= kMaxReservedBytes;
  const std::shared_ptr<void> reservation(
      nullptr, [total = reserved_bytes_, charged_bytes](void*) { *total -= charged_bytes; });
  if (!fits) return nullptr;

  const auto file = std::make_shared<PrefetchedFile>(reservation);
  const auto read_content = [=](const absl::StatusOr<FileReader>& reader) {
    if (!reader.ok() || reader->GetFileInfo().size > charged_bytes) {
      file->CompleteFetch(/*version=*/0, std::nullopt);
      return;
    }
    // After a concurrent rewrite, the content can be a prefix of a later version. The delegation
    // has left `state` before that rewrite, and so before the fetch completes.
    const ContentState state = GetContentState(reader->GetFileInfo());
    reader->Read(0, state.size, state)
        .OnReady([file, reservation, state, reader = *reader](absl::StatusOr<Buffer> content) {
          file->CompleteFetch(state.version,
                              content.ok() ? std::optional(*std::move(content)) : std::nullopt);
        });
  };
  client_.OpenReader(FileReference::FromId(file_id)).OnReady(read_content);
  return file;
}

}  // namespace rackfs
