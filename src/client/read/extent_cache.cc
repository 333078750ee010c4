#include "client/read/extent_cache.h"

#include <algorithm>

#include "client/posix_attributes.h"
#include "client/proto_conversion.h"
#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

// The tokens for more stored bytes could expire before they are used.
constexpr uint64_t kMaxLookupBytes = 4 * kGiB;
constexpr size_t kMaxCachedExtentCount = 4096;

proto::QueryRequest MakeLookupRequest(const FileReference& file, FileRange range,
                                      bool include_replica_details) {
  proto::QueryRequest request;
  proto::LookupExtents& lookup = *request.mutable_lookup_extents();
  *lookup.mutable_file() = EncodeFileReference(file);
  lookup.set_offset(range.offset);
  lookup.set_length(range.length);
  lookup.set_include_replica_details(include_replica_details);
  return request;
}

}  // namespace

FileReference ReferenceById(FileReference reference, FileId file_id) {
  reference.path.clear();
  reference.file_id = file_id;
  return reference;
}

uint64_t GetRangeEnd(FileRange range, uint64_t file_size) {
  if (range.offset >= file_size) return range.offset;
  return range.offset + std::min(range.length, file_size - range.offset);
}

Task<absl::StatusOr<std::shared_ptr<ExtentCache>>> ExtentCache::Open(ClientContext& context,
                                                                     FileReference file,
                                                                     FileRange range,
                                                                     bool include_replica_details) {
  range.length = std::min(range.length, kMaxLookupBytes);
  CO_ASSIGN_OR_RETURN(
      proto::QueryResponse response,
      co_await context.masters.SendQuery(MakeLookupRequest(file, range, include_replica_details)));
  auto cache = std::make_shared<ExtentCache>(context, file, DecodeFileInfo(response.file()),
                                             include_replica_details);
  // Details are for a report, which may describe a link.
  if (!include_replica_details) CO_RETURN_IF_ERROR(CheckNotSymlink(cache->GetFileInfo()));
  cache->InsertExtents(response);
  co_return cache;
}

ExtentPointer ExtentCache::FindExtent(uint64_t offset) const {
  const auto next = extents_.upper_bound(offset);
  if (next == extents_.begin()) return nullptr;
  const ExtentPointer& extent = std::prev(next)->second;
  return offset < GetExtentEnd(*extent) ? extent : nullptr;
}

Task<absl::StatusOr<ExtentPointer>> ExtentCache::ResolveExtent(uint64_t offset, uint64_t end,
                                                               MasterCallOptions options) {
  if (ExtentPointer extent = FindExtent(offset)) co_return extent;
  // The lookup in flight probably covers `offset` too. If it is slow, this one proceeds beside it.
  const Semaphore::Permit lock =
      co_await lookup_mutex_.Acquire(1, context_.runtime.GetTime() + 20ms);
  if (ExtentPointer extent = FindExtent(offset)) co_return extent;
  // A hole needs no token, so one lookup finds its end.
  const ExtentPointer previous = offset > 0 ? FindExtent(offset - 1) : nullptr;
  const bool follows_hole = previous != nullptr && previous->extent().chunk_id() == 0;
  const uint64_t length = follows_hole ? end - offset : std::min(end - offset, kMaxLookupBytes);
  proto::QueryRequest request =
      MakeLookupRequest(reference_, {offset, length}, include_replica_details_);
  request.mutable_lookup_extents()->mutable_decoded_chunk_ids()->Add(decoded_chunk_ids_.begin(),
                                                                     decoded_chunk_ids_.end());
  CO_ASSIGN_OR_RETURN(proto::QueryResponse response,
                      co_await context_.masters.SendQuery(request, options));
  if (IsRolledBack()) {
    co_return WithReason(absl::AbortedError(absl::StrFormat(
                             "the masters were restored during the read: name=%s", file_.name)),
                         ErrorReason::kFileChanged);
  }
  if (response.file().rewrite_version() != file_.rewrite_version) {
    co_return WithReason(
        absl::AbortedError(absl::StrFormat(
            "the file was modified during the read: name=%s expected_rewrite_version=%d "
            "actual_rewrite_version=%d",
            file_.name, file_.rewrite_version, response.file().rewrite_version())),
        ErrorReason::kFileChanged);
  }
  InsertExtents(response);
  if (ExtentPointer extent = FindExtent(offset)) co_return extent;
  co_return absl::InternalError(absl::StrFormat(
      "the lookup returned no extent: file_id=%d offset=%d", file_.file_id, offset));
}

void ExtentCache::InvalidateExtent(const ExtentPointer& extent) {
  const auto position = extents_.find(extent->file_offset());
  if (position != extents_.end() && position->second == extent) extents_.clear();
}

void ExtentCache::RequestDecoders(ChunkId chunk_id) {
  std::erase(decoded_chunk_ids_, chunk_id);
  if (decoded_chunk_ids_.size() == kMaxDecodedChunkCount) decoded_chunk_ids_.pop_back();
  decoded_chunk_ids_.insert(decoded_chunk_ids_.begin(), chunk_id);
}

void ExtentCache::InsertExtents(proto::QueryResponse& response) {
  if (extents_.size() >= kMaxCachedExtentCount) extents_.clear();
  uint64_t stored_bytes = 0;
  for (proto::LocatedExtent& extent : *response.mutable_extents()) {
    if (stored_bytes >= kMaxLookupBytes) break;
    if (extent.extent().chunk_id() != 0) stored_bytes += extent.extent().length();
    const uint64_t offset = extent.file_offset();
    extents_.erase(extents_.lower_bound(offset), extents_.lower_bound(GetExtentEnd(extent)));
    extents_.emplace(offset, std::make_shared<const proto::LocatedExtent>(std::move(extent)));
  }
}

}  // namespace rackfs
