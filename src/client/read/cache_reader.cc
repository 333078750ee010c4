#include "client/read/cache_reader.h"

#include <algorithm>

#include "client/client_context.h"

namespace rackfs {
namespace {

// A miss crosses the network twice, so a file stays popular only with this many hits for each.
constexpr int kMissPenalty = 4;
constexpr int kMaxHitBalance = 4 * kMissPenalty;

// Since the last reply of a cache server.
constexpr Duration kPopularityLifetime = 3s;
constexpr Duration kRouteLifetime = 10s;
constexpr Duration kAvoidanceTime = 10s;
constexpr Duration kExpiryCheckInterval = 1s;

constexpr Duration kLookupTimeout = 1s;
// Above the longest wait in the queue of a cache server.
constexpr Duration kCallTimeout = 5s;

// Each attempt chooses among twice as many copies as the one before, so their number follows the
// demand for a segment.
constexpr int kMaxAttemptCount = 6;
// The servers between two copies of a segment. A prime, so that it rarely divides their number.
constexpr uint64_t kCopyStride = 67;

// Other errors concern the token or the replicas.
bool IsServerFailure(const absl::Status& status) {
  return (absl::IsUnavailable(status) && !IsOverloaded(status) && !IsSlowSourceError(status)) ||
         absl::IsDeadlineExceeded(status) || absl::IsUnimplemented(status);
}

}  // namespace

void CacheReader::RecordReply(FileId file_id, bool is_cache_hit) {
  Popularity& popularity = popular_files_[file_id];
  popularity.hit_balance =
      std::clamp(popularity.hit_balance + (is_cache_hit ? 1 : -kMissPenalty), 0, kMaxHitBalance);
  popularity.expiry = runtime_.GetTime() + kPopularityLifetime;
}

bool CacheReader::IsPopular(FileId file_id) const {
  const auto file = popular_files_.find(file_id);
  return file != popular_files_.end() && file->second.hit_balance > 0 &&
         runtime_.GetTime() < file->second.expiry && AcceptsRedirects();
}

bool CacheReader::HasRoute(ChunkId chunk_id) const {
  const auto route = routes_.lower_bound({chunk_id, 0, 0});
  return route != routes_.end() && std::get<0>(route->first) == chunk_id;
}

Task<absl::StatusOr<VerifiedRange>> CacheReader::ReadPrefix(Read read) {
  const std::shared_ptr<const Route> route = co_await ResolveRoute(read);
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): see ResolveRoute().
  const auto& response = *route->response;
  CO_RETURN_IF_ERROR(response.status());
  const auto [offset, length] = read.chunk_range;
  proto::ReadCacheRequest request;
  request.set_cache_token(response->cache_token());
  request.set_offset(offset);
  request.set_length(std::min(length, kCacheSegmentBytes - offset % kCacheSegmentBytes));
  // The index in the file spreads a sequential read evenly, however it is divided into chunks.
  const uint64_t extent_offset = read.extent->extent().chunk_offset();
  const uint64_t segment_start = std::max(extent_offset, offset - offset % kCacheSegmentBytes);
  const uint64_t segment_index =
      (read.extent->file_offset() + segment_start - extent_offset) / kCacheSegmentBytes;

  const TimePoint start_time = runtime_.GetTime();
  absl::StatusOr<VerifiedRange> range = absl::UnavailableError("no cache server is available");
  bool has_left_server = false;
  std::optional<uint32_t> failed_rack_index;
  for (int attempt = 0; attempt < kMaxAttemptCount && !response->addresses().empty(); ++attempt) {
    const uint64_t copy_count = uint64_t{1} << attempt;
    const uint64_t copy_index = copy_count - 1 + runtime_.GetRandomBelow(copy_count);
    const auto index =
        static_cast<int>((segment_index + copy_index * kCopyStride) % response->addresses_size());
    const Address& address = response->addresses(index);
    std::optional<uint32_t> rack_index;
    if (index < response->rack_indexes_size()) rack_index = response->rack_indexes(index);
    // The other servers of a silent rack would each take another second to leave.
    if (rack_index && rack_index == failed_rack_index) continue;
    const auto avoidance = avoided_servers_.find(address);
    if (avoidance != avoided_servers_.end() && runtime_.GetTime() < avoidance->second) continue;
    if (source_monitor_.IsSlow(FetchSource::FromRelay(address))) continue;
    request.set_accepts_redirect(attempt + 1 < kMaxAttemptCount);
    request.set_is_first_copy(attempt == 0);
    range = co_await ReadFromServer(read, address, request);
    if (!IsRedirect(range.status())) failed_rack_index = rack_index;
    // If two cache servers are slow, the cause is probably a replica, which the caller can leave.
    if (IsSlowSourceError(range.status()) && !std::exchange(has_left_server, true)) continue;
    // The replicas could not take the share of a failed cache server, so the next copy does.
    const bool tries_next_copy = IsRedirect(range.status()) || IsServerFailure(range.status());
    if (!tries_next_copy || runtime_.GetTime() - start_time >= kCallTimeout) break;
  }
  if (IsServerFailure(range.status()) && !absl::IsDeadlineExceeded(range.status()))
    disabled_until_ = runtime_.GetTime() + kAvoidanceTime;
  co_return range;
}

Task<std::shared_ptr<const CacheReader::Route>> CacheReader::ResolveRoute(const Read& read) {
  RemoveExpiredEntries();
  const proto::Extent& extent = read.extent->extent();
  std::shared_ptr<Route>& entry =
      routes_[{extent.chunk_id(), extent.chunk_offset(), extent.length()}];
  if (!entry) {
    entry = std::make_shared<Route>(runtime_);
    entry->expiry = runtime_.GetTime() + kRouteLifetime;
  }
  const std::shared_ptr<Route> route = entry;
  const Semaphore::Permit lock = co_await route->lookup_mutex.Acquire();
  if (route->response) co_return route;
  proto::LocateCacheServersRequest request;
  request.set_read_token(read.extent->read_token());
  request.set_file_id(read.file_id);
  const auto& response = route->response.emplace(co_await masters_.CallAnyMaster(
      kLocateCacheServersMethod, std::move(request),
      {.deadline = std::min(read.deadline, runtime_.GetTime() + kLookupTimeout)}));
  if (response.ok() ? response->addresses().empty() : absl::IsUnimplemented(response.status())) {
    disabled_until_ = runtime_.GetTime() + kAvoidanceTime;
  }
  if (!response.ok()) route->expiry = runtime_.GetTime() + kLookupTimeout;
  co_return route;
}

Task<absl::StatusOr<VerifiedRange>> CacheReader::ReadFromServer(const Read& read, Address address,
                                                                proto::ReadCacheRequest request) {
  const ChunkId chunk_id = read.extent->extent().chunk_id();
  auto call = rpc_.Call(kReadCacheMethod, address, request,
                        {.deadline = std::min(read.deadline, runtime_.GetTime() + kCallTimeout),
                         .lane = request.length() <= kBlockBytes ? kSmallReadLane : kLargeReadLane,
                         .silence_timeout = kDefaultSilenceTimeout});
  const auto reply =
      co_await source_monitor_.FetchUnlessSlow(FetchSource::FromRelay(address), request.length(),
                                               std::move(call), {Alternative::Kind::kOtherSource});
  absl::Status error = reply.status();
  if (reply.ok()) {
    VerifiedRange range = VerifyReadReply(reply->header, reply->payload, chunk_id, request.offset(),
                                          request.length());
    RecordReply(read.file_id, reply->header.is_cache_hit());
    if (!range.data.empty()) co_return range;
    error = absl::UnavailableError("a cached block is damaged: address=" + address);
  }
  if (IsServerFailure(error)) {
    avoided_servers_[address] = runtime_.GetTime() + kAvoidanceTime;
  }
  co_return error;
}

void CacheReader::RemoveExpiredEntries() {
  const TimePoint now = runtime_.GetTime();
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + kExpiryCheckInterval;
  std::erase_if(popular_files_, [now](const auto& entry) { return entry.second.expiry <= now; });
  std::erase_if(avoided_servers_, [now](const auto& entry) { return entry.second <= now; });
  std::erase_if(routes_, [now](const auto& entry) { return entry.second->expiry <= now; });
}

}  // namespace rackfs
