#include "client/read/decoded_read.h"

#include <algorithm>
#include <vector>

#include "common/crc32c.h"

namespace rackfs {
namespace {

// A decoder with 1 Gbit/s receives such a piece of 13 members in 0.1 s. Smaller pieces would cost
// the members more seeks; see journal/cold-data-path.md.
constexpr uint64_t kPieceBytes = kMiB;

// Returns the indexes of the decoders that have not failed recently, the best first.
std::vector<size_t> RankDecoders(ClientContext& context, const proto::LocatedExtent& extent) {
  const size_t first_index = extent.replicas_size() - extent.decoder_count();
  ReplicaLocations decoders(extent.replicas().begin() + static_cast<int>(first_index),
                            extent.replicas().end());
  for (proto::ReplicaLocation& decoder : decoders) {
    decoder.set_is_suspect(
        context.source_monitor.IsSlow(FetchSource::FromRelay(decoder.address())));
    // Its members are in all racks, so a near decoder saves almost nothing.
    decoder.clear_rack();
  }
  std::vector<size_t> indexes = context.read_health.ListUsableReplicas(decoders);
  for (size_t& index : indexes) index += first_index;
  return indexes;
}

// Appends the replies to `parts`, which must outlive the call, until the range is complete.
Task<absl::Status> ReadPiece(ClientContext& context, ReplicaRead read, size_t decoder_index,
                             std::vector<VerifiedRange>& parts) {
  bool can_leave = read.extent->decoder_count() > 1;
  for (FileRange& range = read.chunk_range; range.length > 0;) {
    context.read_health.RecordStart(
        read.extent->replicas(static_cast<int>(decoder_index)).disk_id());
    absl::StatusOr<VerifiedRange> reply = co_await context.source_monitor.WaitUnlessSlow(
        GetFetchSource(*read.extent, decoder_index), ReadReplica(context, read, decoder_index),
        Alternative::UseOtherSourceIf(can_leave));
    if (IsSlowSourceError(reply.status())) {
      std::vector<size_t> indexes = RankDecoders(context, *read.extent);
      std::erase(indexes, decoder_index);
      // Each attempt reads the whole stripe, so a piece moves only once.
      can_leave = false;
      if (!indexes.empty()) decoder_index = indexes.front();
      continue;
    }
    CO_ASSIGN_OR_RETURN(VerifiedRange part, std::move(reply));
    range = {range.offset + part.data.size(), range.length - part.data.size()};
    parts.push_back(std::move(part));
  }
  co_return absl::OkStatus();
}

}  // namespace

bool HasDecoders(const proto::LocatedExtent& extent) {
  return extent.decoder_count() > 0 &&
         std::cmp_less_equal(extent.decoder_count(), extent.replicas_size()) &&
         extent.parity_state() == proto::LocatedExtent::PARITY_STATE_DECODABLE;
}

Task<absl::StatusOr<VerifiedRange>> ReadFromDecoders(ClientContext& context, ReplicaRead read) {
  const std::vector<size_t> decoder_indexes = RankDecoders(context, *read.extent);
  std::vector<std::vector<VerifiedRange>> parts_by_piece(decoder_indexes.size());
  std::vector<Task<absl::Status>> pieces;
  const uint64_t end = read.chunk_range.offset + read.chunk_range.length;
  for (uint64_t offset = read.chunk_range.offset;
       offset < end && pieces.size() < decoder_indexes.size(); offset += read.chunk_range.length) {
    read.chunk_range = {offset, std::min(end - offset, kPieceBytes - offset % kBlockBytes)};
    const size_t index = pieces.size();
    pieces.push_back(ReadPiece(context, read, decoder_indexes[index], parts_by_piece[index]));
  }
  const std::vector<absl::Status> statuses =
      co_await WaitForAll(context.runtime, std::move(pieces));
  VerifiedRange range;
  std::vector<Buffer> buffers;
  for (size_t index = 0; index < statuses.size(); ++index) {
    for (const VerifiedRange& part : parts_by_piece[index]) {
      range.crc32c = CombineCrc32c(range.crc32c, part.crc32c, part.data.size());
      buffers.push_back(part.data);
    }
    if (!statuses[index].ok()) break;
  }
  if (buffers.empty()) co_return statuses.front();
  range.data = Buffer::Concatenate(buffers);
  co_return range;
}

}  // namespace rackfs
