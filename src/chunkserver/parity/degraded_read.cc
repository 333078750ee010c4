#include "chunkserver/parity/degraded_read.h"

#include <algorithm>
#include <functional>

#include "chunkserver/parity/stripe_reader.h"
#include "common/crc32c.h"
#include "protocol/block_checksums.h"

namespace rackfs {
namespace {

// A reply holds the blocks of this time, so that it meets the client's timeout for any stripe
// width.
constexpr Duration kMaxReplyTime = 250ms;

}  // namespace

std::optional<proto::StripeLayout> FindStripeToDecode(const proto::ChunkGrant& grant,
                                                      DiskId disk_id) {
  proto::DecodingGrant decoding;
  if (!decoding.ParseFromString(grant.decoding_grant()) ||
      std::ranges::count(decoding.decoder_disk_ids(), disk_id) == 0) {
    return std::nullopt;
  }
  return std::move(*decoding.mutable_stripe());
}

Task<absl::StatusOr<BlockRange>> ReadDegradedRange(ServerContext& server, ServedDisk& disk,
                                                   proto::StripeLayout stripe, ChunkId chunk_id,
                                                   uint64_t offset, uint64_t length,
                                                   TimePoint deadline) {
  CO_RETURN_IF_ERROR(ValidateStripeLayout(stripe));
  proto::ChunkSummary committed;
  std::vector<RemoteSource> replicas;
  for (const proto::StripeLayout::Member& member : stripe.members()) {
    if (member.chunk().chunk_id() != chunk_id) continue;
    committed = member.chunk();
    for (const proto::ReplicaLocation& location : member.sources()) {
      replicas.emplace_back(location).location.set_is_suspect(true);
    }
  }
  // The leader has reserved no rate, so only the background caps of the servers apply.
  StripeReader reader(server, disk, stripe, /*bytes_per_second=*/0, deadline);
  reader.RequireExtraMember();
  RateLimiter limiter(server.runtime, {});
  RepairSources sources(server, disk, chunk_id, replicas, limiter, deadline);
  sources.RequireCommittedChecksums(committed);
  sources.SetDecoder(std::bind_front(&StripeReader::DecodeRange, &reader, chunk_id));

  const TimePoint reply_time = server.runtime.GetTime() + kMaxReplyTime;
  BlockRange range;
  std::vector<Buffer> blocks;
  for (const uint64_t end = offset + length; offset < end; offset += blocks.back().size()) {
    const absl::StatusOr<Buffer> block =
        co_await sources.ReadRange(offset, GetBlockLength(offset, end - offset));
    if (!block.ok() && blocks.empty()) co_return sources.ClassifyError(block.status());
    if (!block.ok()) break;
    blocks.push_back(*block);
    range.block_lengths.push_back(static_cast<uint32_t>(block->size()));
    range.block_crc32cs.push_back(ComputeCrc32c(block->GetView()));
    if (server.runtime.GetTime() >= reply_time) break;
  }
  range.data = Buffer::Concatenate(blocks);
  co_return range;
}

}  // namespace rackfs
