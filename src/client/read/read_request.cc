#include "client/read/read_request.h"

#include <algorithm>
#include <array>
#include <utility>

#include "client/read/file_stream_reader.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxRequestBytes = kMaxAtomicWriteBytes;
// The window of a stream shrinks to one piece beside a queue, and each piece waits for all of it.
// Under overload admission bounds that queue, so a request waits for it at most this many times.
constexpr uint64_t kMaxOverloadRoundCount = 3;

// Decoders are always marked as suspect, although the first serves a chunk without a good replica.
google::protobuf::RepeatedPtrField<proto::ReplicaLocation> ListServingLocations(
    const proto::LocatedExtent& extent) {
  auto locations = extent.replicas();
  if (extent.decoder_count() > 0 && std::cmp_less_equal(extent.decoder_count(), locations.size()) &&
      std::ranges::all_of(locations, &proto::ReplicaLocation::is_suspect)) {
    locations[locations.size() - static_cast<int>(extent.decoder_count())].set_is_suspect(false);
  }
  return locations;
}

}  // namespace

Task<absl::StatusOr<std::shared_ptr<StreamReader>>> StartReadRequest(
    ClientContext& context, std::shared_ptr<ExtentCache> extents, FileRange range,
    TimePoint start_time) {
  const uint64_t length = GetRangeEnd(range, extents->GetFileInfo().size) - range.offset;
  const ExtentPointer extent = extents->FindExtent(range.offset);
  if (length == 0 || length > kMaxRequestBytes || !extent) {
    co_return CreateStreamReader(context, std::move(extents), range);
  }
  RequestAdmitter& admitter = context.read_admitter;
  std::array<RequestAdmitter::Ticket, 2> tickets = {admitter.StartOperation(start_time)};
  if (admitter.NeedsAdmission(length)) {
    CO_ASSIGN_OR_RETURN(tickets[1],
                        co_await admitter.AdmitRequest(ListServingLocations(*extent), length,
                                                       start_time, extent->extent().chunk_id()));
  }
  const bool is_overloaded = tickets[1] && admitter.HasRecentRefusal(context.runtime.GetTime());
  co_return CreateStreamReader(context, std::move(extents), range,
                               std::make_shared<decltype(tickets)>(std::move(tickets)),
                               is_overloaded ? length / kMaxOverloadRoundCount : 0);
}

}  // namespace rackfs
