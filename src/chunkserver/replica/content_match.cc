#include "chunkserver/replica/content_match.h"

#include "chunkserver/replica/replica_reader.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// Tests whether the range extends bytes with `prefix_crc32c` to bytes with `expected_crc32c`.
Task<absl::StatusOr<ContentMatch>> MatchRange(const ReplicaFile& replica, uint64_t offset,
                                              uint64_t length, uint32_t prefix_crc32c,
                                              uint32_t expected_crc32c) {
  const absl::StatusOr<uint32_t> crc32c = co_await CombineStoredChecksums(replica, offset, length);
  if (absl::IsDataLoss(crc32c.status())) co_return ContentMatch::kUnknown;
  CO_RETURN_IF_ERROR(crc32c.status());
  co_return CombineCrc32c(prefix_crc32c, *crc32c, length) == expected_crc32c
      ? ContentMatch::kEqual
      : ContentMatch::kDifferent;
}

}  // namespace

Task<absl::StatusOr<ContentMatch>> MatchCommittedChunk(ReplicaFile& replica,
                                                       const proto::ChunkSummary& committed) {
  if (committed.length() < replica.matched_length) co_return ContentMatch::kEqual;
  // Damage shortens neither the length in a name nor the length that this process has written.
  if (replica.length < committed.length() && (replica.has_sealed_name || replica.is_synced)) {
    co_return ContentMatch::kDifferent;
  }
  CO_ASSIGN_OR_RETURN(const ContentMatch match,
                      co_await MatchRange(replica, replica.matched_length,
                                          committed.length() - replica.matched_length,
                                          replica.matched_crc32c, committed.crc32c()));
  if (match == ContentMatch::kEqual && committed.length() > replica.matched_length) {
    replica.matched_length = committed.length();
    replica.matched_crc32c = committed.crc32c();
  }
  co_return match;
}

Task<absl::StatusOr<ContentMatch>> MatchGrantedRange(ReplicaFile& replica,
                                                     const proto::ChunkGrant& grant) {
  if (!grant.has_committed_chunk()) co_return ContentMatch::kUnknown;
  CO_ASSIGN_OR_RETURN(const ContentMatch chunk_match,
                      co_await MatchCommittedChunk(replica, grant.committed_chunk()));
  if (chunk_match == ContentMatch::kEqual || !grant.has_range_crc32c()) co_return chunk_match;
  CO_ASSIGN_OR_RETURN(const ContentMatch range_match,
                      co_await MatchRange(replica, grant.offset(), grant.length(),
                                          /*prefix_crc32c=*/0, grant.range_crc32c()));
  co_return range_match == ContentMatch::kUnknown ? chunk_match : range_match;
}

}  // namespace rackfs
