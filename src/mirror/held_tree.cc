#include "mirror/held_tree.h"

#include "client/administration.h"
#include "client/client_loop.h"
#include "client/file_gaps.h"
#include "common/status.h"
#include "protocol/held_copy.h"

namespace rackfs::mirror {
namespace {

absl::Status MakeLostContentError() {
  return WithReason(absl::AbortedError("the source was rewritten or purged before it was read"),
                    ErrorReason::kFileChanged);
}

bool IsLostContent(const absl::Status& status) {
  return absl::IsNotFound(status) || GetReason(status) == ErrorReason::kFileChanged;
}

// `current` may have grown.
absl::Status CheckContent(const FileInfo& current, const FileInfo& expected) {
  return current.rewrite_version == expected.rewrite_version && current.size >= expected.size
             ? absl::OkStatus()
             : MakeLostContentError();
}

// No other content has the version of `file`, not even after a restore. `file` must outlive the
// task.
Task<absl::StatusOr<Buffer>> ReadVersion(ClientCore& core, const FileInfo& file) {
  CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<StreamReader> stream,
      co_await core.OpenReadStream(FileReference::FromId(file.file_id), {0, file.size}));
  if (stream->GetFileInfo().version != file.version) co_return MakeLostContentError();
  std::vector<Buffer> parts;
  for (uint64_t offset = 0; offset < file.size; offset += parts.back().size()) {
    CO_ASSIGN_OR_RETURN(Buffer data, co_await stream->ReadNext());
    if (data.empty()) co_return MakeLostContentError();
    parts.push_back(std::move(data));
  }
  co_return Buffer::Concatenate(parts);
}

}  // namespace

HeldTree::HeldTree(const TreeRoot& root)
    : root_(root), rollback_count_(GetRollbackCount(root.client)) {}

HeldTree::~HeldTree() {
  // Otherwise the hold ends with the session.
  if (has_hold_) root_.SetHold(0).IgnoreError();
}

absl::Status HeldTree::HoldInstant(TrackedTree& tree) {
  // Until the instant is known, each rewrite makes a copy, so the long listings come first.
  RETURN_IF_ERROR(tree.ReachInstant());
  const absl::Status status = root_.SetHold(UINT64_MAX);
  // Without a hold, only a file that is rewritten meanwhile fails.
  if (absl::IsResourceExhausted(status)) return absl::OkStatus();
  RETURN_IF_ERROR(status);
  has_hold_ = true;
  RETURN_IF_ERROR(tree.ReachInstant());
  return root_.SetHold(tree.GetVersion());
}

absl::Status HeldTree::ReadRange(const FileInfo& file, FileRange range,
                                 const std::function<absl::Status(Buffer)>& consume_data) {
  absl::Status consumer_status;
  RETURN_IF_ERROR(ReadHeldFile(file, [&](const FileReference& reference) -> absl::Status {
    if (range.length == 0) return absl::OkStatus();
    ASSIGN_OR_RETURN(const ReadStream stream, root_.client.OpenReadStream(reference, range).Get());
    RETURN_IF_ERROR(CheckContent(stream.GetFileInfo(), file));
    while (range.length > 0 && consumer_status.ok()) {
      ASSIGN_OR_RETURN(Buffer data, stream.ReadNext().Get());
      if (data.empty()) return MakeLostContentError();
      range = {range.offset + data.size(), range.length - data.size()};
      consumer_status = consume_data(std::move(data));
    }
    return absl::OkStatus();
  }));
  return consumer_status;
}

absl::StatusOr<Buffer> HeldTree::ReadSmallFile(const FileInfo& file) {
  if (file.size == 0) return Buffer();
  ClientLoop& loop = ClientLoop::FromClient(small_file_clients_.SelectClient());
  absl::StatusOr<Buffer> content = loop.StartOperation(ReadVersion(loop.GetCore(), file)).Get();
  if (!IsLostContent(content.status())) return content;
  std::vector<Buffer> parts;
  RETURN_IF_ERROR(ReadRange(file, {0, file.size}, [&](Buffer data) {
    parts.push_back(std::move(data));
    return absl::OkStatus();
  }));
  return Buffer::Concatenate(parts);
}

absl::StatusOr<std::vector<FileRange>> HeldTree::ListHoles(const FileInfo& file, FileRange range) {
  std::vector<FileRange> holes;
  if (range.length < kMinHoleBytes) return holes;
  RETURN_IF_ERROR(ReadHeldFile(file, [&](const FileReference& reference) -> absl::Status {
    ASSIGN_OR_RETURN(const FileLayout layout, root_.client.LocateFile(reference, range).Get());
    RETURN_IF_ERROR(CheckContent(layout.file, file));
    for (const ExtentInfo& extent : layout.extents) {
      if (extent.chunk_id == 0) AppendRange({extent.file_offset, extent.length}, holes);
    }
    return absl::OkStatus();
  }));
  std::erase_if(holes, [](FileRange hole) { return hole.length < kMinHoleBytes; });
  return holes;
}

absl::StatusOr<uint32_t> HeldTree::ComputeCrc32c(const FileInfo& file, FileRange range) {
  FileChecksum checksum;
  RETURN_IF_ERROR(ReadHeldFile(file, [&](const FileReference& reference) -> absl::Status {
    ASSIGN_OR_RETURN(checksum, root_.client.ComputeChecksum(reference, range).Get());
    return CheckContent(checksum.file, file);
  }));
  return checksum.crc32c;
}

absl::Status HeldTree::ReadHeldFile(
    const FileInfo& file, const std::function<absl::Status(const FileReference&)>& read_file) {
  absl::Status status = read_file(FileReference::FromId(file.file_id));
  if (IsLostContent(status)) {
    ASSIGN_OR_RETURN(const uint64_t copy_id, FindHeldCopy(file));
    status = read_file(FileReference::FromId(copy_id));
  }
  // After a restore, a file can have grown with other bytes than it had before.
  const bool is_restored = GetRollbackCount(root_.client) != rollback_count_;
  return IsLostContent(status) || is_restored ? MakeLostContentError() : status;
}

absl::StatusOr<uint64_t> HeldTree::FindHeldCopy(const FileInfo& file) {
  const std::pair key(GetHeldCopyPath(root_.directory.file_id, file.file_id), file.rewrite_version);
  const std::string prefix = GetHeldCopyPrefix(root_.directory.file_id);
  const MutexLock lock(mutex_);
  for (std::optional<uint64_t> start_after = 0; start_after && !copy_ids_.contains(key);) {
    ASSIGN_OR_RETURN(const UploadPage page, root_.client.ListUploads(*start_after).Get());
    for (const UploadEntry& upload : page.entries) {
      if (!upload.target_path.starts_with(prefix)) continue;
      copy_ids_[{upload.target_path, upload.file.rewrite_version}] = upload.file.file_id;
    }
    start_after = page.next_start_after;
  }
  if (!copy_ids_.contains(key)) return MakeLostContentError();
  return copy_ids_.at(key);
}

}  // namespace rackfs::mirror
