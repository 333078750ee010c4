#include "chunkserver/parity/degraded_read.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "chunkserver/parity/stripe_reader.h"
#include "common/crc32c.h"
#include "common/metrics.h"
#include "protocol/block_checksums.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/signed_message.h"

namespace rackfs {
namespace {

// A reply holds the blocks of this time, so that it meets the client's timeout for any stripe
// width.
constexpr Duration kMaxReplyTime = 250ms;
// One slice of all members takes at most the link time of a second divided by this.
constexpr uint64_t kSlicesPerSecond = 4;
constexpr uint64_t kMaxSliceBytes = kMiB;
// Lets another replica be tried within the client's timeout.
constexpr Duration kSourceSilenceTimeout = 1s;
// Differs from the lanes of repair and of forwarded writes.
constexpr uint32_t kDecodingLane = 101;

// Lifetime: the arguments of the constructor must outlive it, and it must outlive its call.
class DegradedRead {
 public:
  DegradedRead(ServerContext& server, ServedDisk& disk, const RequestContext& context,
               const proto::ChunkGrant& grant, proto::StripeLayout& stripe,
               std::vector<DiskId> slow_disk_ids)
      : server_(server),
        context_(context),
        grant_(grant),
        stripe_(stripe),
        reader_(server, disk, stripe, /*bytes_per_second=*/0, context.deadline) {
    reader_.DecodeForClient(std::bind_front(&DegradedRead::FetchMember, this),
                            std::move(slow_disk_ids));
  }

  Task<absl::StatusOr<BlockRange>> ReadRange(uint64_t offset, uint64_t length) {
    const TimePoint reply_time = server_.runtime.GetTime() + kMaxReplyTime;
    BlockRange range;
    std::vector<Buffer> parts;
    for (const uint64_t end = offset + length; offset < end;) {
      const absl::StatusOr<Buffer> part = co_await ReadPrefix(offset, end - offset);
      if (!part.ok() && parts.empty()) co_return part.status();
      if (!part.ok()) break;
      parts.push_back(*part);
      for (std::string_view rest = part->GetView(); !rest.empty();) {
        const uint64_t block_length = GetBlockLength(offset, rest.size());
        range.block_lengths.push_back(static_cast<uint32_t>(block_length));
        range.block_crc32cs.push_back(ComputeCrc32c(rest.substr(0, block_length)));
        rest.remove_prefix(block_length);
        offset += block_length;
      }
      if (server_.runtime.GetTime() >= reply_time) break;
    }
    range.data = Buffer::Concatenate(parts);
    co_return range;
  }

 private:
  Task<absl::StatusOr<Buffer>> ReadPrefix(uint64_t offset, uint64_t length) {
    const auto& members = stripe_.members();
    const auto member = std::ranges::find(members, grant_.chunk_id(), [](const auto& candidate) {
      return candidate.chunk().chunk_id();
    });
    const bool has_replica = member != members.end() && !member->sources().empty();
    const auto index = static_cast<int>(member - members.begin());
    const uint64_t block_length = GetBlockLength(offset, length);
    absl::Status replica_error = absl::DataLossError("no replica is listed");
    uint64_t slice_length = std::min(length, ChooseSliceBytes() - offset % kBlockBytes);
    bool has_slow_replica = has_replica && reader_.IsMemberSlow(index);
    if (has_replica && !has_slow_replica) {
      absl::StatusOr<Buffer> data =
          co_await FetchPrefix(index, offset, length, {Alternative::Kind::kOtherSource});
      // Decoding would multiply the load that has caused a refusal.
      if (data.ok() || GetReason(data.status()) == ErrorReason::kOverloaded) co_return data;
      replica_error = data.status();
      has_slow_replica = IsSlowSourceError(replica_error);
      // Damaged replicas may have the next block, but a silent one would delay each.
      if (absl::IsDataLoss(replica_error)) slice_length = block_length;
    }
    absl::StatusOr<Buffer> data =
        co_await reader_.DecodeRange(grant_.chunk_id(), offset, slice_length);
    // The members of a slice can be damaged in different blocks.
    if (!data.ok() && slice_length > block_length &&
        GetReason(data.status()) != ErrorReason::kOverloaded) {
      data = co_await reader_.DecodeRange(grant_.chunk_id(), offset, block_length);
    }
    static auto& decoded_bytes = GetCounter("rackfs_chunkserver_decoded_read_bytes_total",
                                            "Bytes that were decoded for clients");
    if (data.ok()) decoded_bytes.Increment(static_cast<int64_t>(data->size()));
    if (!data.ok() && has_slow_replica && GetReason(data.status()) != ErrorReason::kOverloaded)
      co_return co_await FetchPrefix(index, offset, length, Alternative());
    if (absl::IsDataLoss(data.status()) && !absl::IsDataLoss(replica_error))
      co_return replica_error;
    co_return data;
  }

  uint64_t ChooseSliceBytes() const {
    const uint64_t total_bytes =
        std::min(server_.options.bandwidth.host_bandwidth / kSlicesPerSecond,
                 server_.limits.degraded_read_bytes / 2);
    return std::clamp(std::bit_floor(total_bytes / reader_.CountDecodingBuffers()), kBlockBytes,
                      kMaxSliceBytes);
  }

  Task<absl::StatusOr<Buffer>> FetchMember(size_t index, uint64_t offset, uint64_t length,
                                           Alternative alternative) {
    std::vector<Buffer> parts;
    for (const uint64_t end = offset + length; offset < end; offset += parts.back().size()) {
      CO_ASSIGN_OR_RETURN(Buffer part, co_await FetchPrefix(static_cast<int>(index), offset,
                                                            end - offset, alternative));
      parts.push_back(std::move(part));
    }
    co_return Buffer::Concatenate(parts);
  }

  // Returns DataLoss only if every source lacks the first block.
  Task<absl::StatusOr<Buffer>> FetchPrefix(int index, uint64_t offset, uint64_t length,
                                           Alternative alternative) {
    proto::StripeLayout::Member& member = *stripe_.mutable_members(index);
    const ChunkId chunk_id = member.chunk().chunk_id();
    proto::ReadChunkRequest request;
    request.set_read_token(SignMemberToken(chunk_id, offset, length));
    request.set_offset(offset);
    request.set_length(length);
    absl::Status error = absl::DataLossError(absl::StrFormat(
        "no source supplies the block: chunk_id=%016x offset=%d", chunk_id, offset));
    const std::vector<FetchSource> sources = ListFetchSources(member.sources());
    for (SourceQueue queue(server_.source_monitor, sources, alternative); !queue.IsEmpty();) {
      const FetchSource& source = sources[queue.TakeIndex()];
      request.set_disk_id(source.disk_id);
      auto call = server_.rpc_client.Call(kReadChunkMethod, source.address, request,
                                          {.deadline = context_.deadline,
                                           .lane = kDecodingLane,
                                           .team_id = context_.team_id,
                                           .silence_timeout = kSourceSilenceTimeout});
      const auto reply = co_await server_.source_monitor.FetchUnlessSlow(
          source, length, std::move(call), queue.GetAlternative());
      const absl::Status& status = reply.status();
      if (IsSlowSourceError(status)) {
        if (!queue.RequeueSource()) co_return status;
        continue;
      }
      if (reply.ok()) {
        VerifiedRange range =
            VerifyReadReply(reply->header, reply->payload, chunk_id, offset, length);
        if (!range.data.empty()) co_return std::move(range.data);
        error = absl::UnavailableError("fetched block was damaged in transit");
      } else if (!absl::IsDataLoss(status) && !absl::IsNotFound(status) &&
                 !absl::IsOutOfRange(status)) {
        error = status;
      }
      auto& locations = *member.mutable_sources();
      const auto failed =
          std::ranges::find(locations, source.disk_id, &proto::ReplicaLocation::disk_id);
      std::rotate(failed, failed + 1, locations.end());
    }
    co_return error;
  }

  // The token never reaches the client, and expires with the client's.
  std::string SignMemberToken(ChunkId chunk_id, uint64_t offset, uint64_t length) const {
    proto::ChunkGrant grant = grant_;
    if (chunk_id != grant_.chunk_id()) {
      grant.set_chunk_id(chunk_id);
      grant.set_offset(offset);
      grant.set_length(length);
      // The extra member detects a file of another cluster.
      grant.clear_committed_chunk();
      grant.clear_range_crc32c();
      grant.set_trusts_legacy_replicas(true);
    }
    return server_.keys.Sign(SignaturePurpose::kChunkToken, grant.SerializeAsString());
  }

  ServerContext& server_;
  const RequestContext& context_;
  const proto::ChunkGrant& grant_;
  // A source that has failed is moved to the end.
  proto::StripeLayout& stripe_;
  StripeReader reader_;
};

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

void AddSlowSources(const ServerContext& server, const proto::StripeLayout& stripe,
                    proto::ReadChunkResponse& reply) {
  for (const proto::StripeLayout::Member& member : stripe.members()) {
    for (const proto::ReplicaLocation& source : member.sources()) {
      if (server.source_monitor.IsSlowerThanOthers(source)) *reply.add_slow_sources() = source;
    }
  }
}

Task<absl::StatusOr<BlockRange>> ReadDegradedRange(ServerContext& server, ServedDisk& disk,
                                                   RequestContext context, proto::ChunkGrant grant,
                                                   proto::StripeLayout stripe, uint64_t offset,
                                                   uint64_t length,
                                                   std::vector<DiskId> slow_disk_ids) {
  CO_RETURN_IF_ERROR(ValidateStripeLayout(stripe));
  grant.clear_decoding_grant();
  DegradedRead read(server, disk, context, grant, stripe, std::move(slow_disk_ids));
  co_return co_await read.ReadRange(offset, length);
}

}  // namespace rackfs
