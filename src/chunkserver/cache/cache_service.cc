#include "chunkserver/cache/cache_service.h"

#include <algorithm>
#include <functional>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "chunkserver/cache/replica_fetch.h"
#include "chunkserver/service/chunk_token.h"
#include "chunkserver/service/client_handlers.h"
#include "common/coverage_probe.h"
#include "common/metrics.h"

namespace rackfs {
namespace {

// The fraction of the link that popular blocks may take on a server with their replica, and that of
// a cache server's rate that one segment may take.
constexpr double kMaxReplicaFraction = 0.25;
constexpr double kMaxSegmentFraction = 0.5;

// Cached reads get the payload rate of the link, less repair's share and a multiple of other
// client traffic, which can thus grow. They always get the minimum.
constexpr double kPayloadFraction = 0.94;
constexpr double kOtherTrafficFactor = 2;
constexpr double kMinCacheFraction = 0.25;
// Below this, pacing for the uplink would only delay bursts that it can carry.
constexpr double kMinFullUplinkUtilization = 0.9;

// A server whose cached reads get less than this part of the rate of clients redirects the readers
// of a first copy while its queue is longer than this time.
constexpr double kMinUnimpairedFraction = 0.65;
constexpr double kMaxFirstCopySeconds = 1;

// The part of the rate of clients that cache servers may fetch from a server with a replica.
constexpr double kMaxFetchFraction = 0.5;

// For this long, readers that were redirected do not return to the replica.
constexpr Duration kRedirectLifetime = 3s;

constexpr uint64_t kPoolBytes = 32 * kMiB;
constexpr Duration kMaxQueueDelay = 3s;

uint64_t EstimateReplyBytes(const proto::ReadCacheRequest& request) {
  return std::clamp(request.length(), kBlockBytes, kCacheSegmentBytes);
}

}  // namespace

CacheService::CacheService(ServerContext& server, RpcServer& rpc_server)
    : server_(server),
      cache_(server.runtime, server.options.settings.cache_bytes),
      cache_rate_(static_cast<double>(server.options.bandwidth.host_bandwidth)),
      pacer_(server.runtime, {.records_wait_time = false}),
      fetch_pacer_(server.runtime, {}),
      sample_time_(server.runtime.GetTime()) {
  if (server.options.settings.cache_bytes == 0) return;
  rpc_server.RegisterHandler(kReadCacheMethod, std::bind_front(&CacheService::ReadCache, this),
                             EstimateReplyBytes, std::bind_front(&CacheService::SelectPool, this));
}

Task<absl::StatusOr<BlockRange>> CacheService::ReadReplicaRange(BlockCache::Read read,
                                                                const RequestContext& context,
                                                                bool accepts_redirect) {
  const TimePoint now = server_.runtime.GetTime();
  const ChunkserverSettings& settings = server_.options.settings;
  const bool is_forced = settings.treats_all_reads_as_popular;
  if (settings.cache_bytes == 0) co_return co_await read.load_range(read.offset, read.length);
  const DemandTracker::Popularity popularity =
      demand_.RecordRead(now, read.chunk_id, read.offset, context.connection_id);
  if (!popularity.is_chunk_popular && !is_forced) {
    co_return co_await read.load_range(read.offset, read.length);
  }
  const bool is_redirected = accepts_redirect && (is_forced || ShouldRedirect(popularity));
  if (popularity.is_block_popular) popular_bytes_.AddAmount(now, static_cast<double>(read.length));
  if (is_redirected) {
    redirect_time_ = now;
    co_return MakeRedirectError();
  }
  CO_ASSIGN_OR_RETURN(BlockCache::Result result, co_await ReadThroughCache(std::move(read)));
  if (context.principal.is_server) {
    // A later reply would use the link for a cache server that has turned to another replica.
    const TimePoint deadline = std::min(context.deadline, now + kFetchTimeout * 3 / 4);
    CO_RETURN_IF_ERROR(
        (co_await fetch_pacer_.Acquire(result.range.data.size(), deadline)).status());
  }
  co_return std::move(result.range);
}

bool CacheService::IsRedirectingChunk(ChunkId chunk_id) const {
  const TimePoint now = server_.runtime.GetTime();
  return redirect_time_ > now - kRedirectLifetime && demand_.IsChunkPopular(now, chunk_id);
}

bool CacheService::ShouldRedirect(DemandTracker::Popularity popularity) const {
  // A repair takes the part of the link that popular blocks otherwise have.
  if (is_repair_active_ && popularity.is_block_popular) return true;
  // Not the available rate: if other traffic has lowered that, it also slows the fetches.
  const uint64_t link_rate = std::min(server_.bandwidth_estimator.GetEstimate().host_share,
                                      server_.options.bandwidth.rack_bandwidth);
  return popular_bytes_.GetValue(server_.runtime.GetTime()) >=
         kMaxReplicaFraction * static_cast<double>(link_rate);
}

void CacheService::UpdateLimits(bool is_repair_active) {
  cache_.EvictEntries();
  is_repair_active_ = is_repair_active;
  const BandwidthEstimate& estimate = server_.bandwidth_estimator.GetEstimate();
  const TimePoint now = server_.runtime.GetTime();
  // Most written bytes are forwarded, and so use the outgoing link too.
  const uint64_t other_bytes =
      server_.client_reads.GetBytes() + server_.client_writes.GetBytes() - cache_served_bytes_;
  const double other_rate =
      static_cast<double>(other_bytes - std::exchange(sampled_other_bytes_, other_bytes)) /
      ToSeconds(now - std::exchange(sample_time_, now));
  const auto link_rate = static_cast<double>(estimate.host_share);
  const double client_rate = is_repair_active
                                 ? static_cast<double>(GetGuaranteedClientRate(estimate.host_share))
                                 : kPayloadFraction * link_rate;
  double rate = client_rate - kOtherTrafficFactor * other_rate;
  if (estimate.uplink_utilization >= kMinFullUplinkUtilization) {
    rate = std::min(rate, static_cast<double>(estimate.available_rate));
  }
  cache_rate_ = std::max(rate, kMinCacheFraction * link_rate);
  // More copies need more fetches, which would delay a repair from the same replicas.
  redirects_first_copies_ = !is_repair_active && cache_rate_ < kMinUnimpairedFraction * client_rate;
  fetch_pacer_.SetLimit(
      {.bytes_per_second = static_cast<uint64_t>(kMaxFetchFraction * client_rate) + 1,
       .records_wait_time = false});
  pacer_.SetLimit(
      {.bytes_per_second = static_cast<uint64_t>(cache_rate_) + 1, .records_wait_time = false});
}

std::optional<AdmissionPool> CacheService::SelectPool(const proto::ReadCacheRequest& request) {
  // ReadCache() checks the caller.
  const absl::StatusOr<proto::ChunkGrant> grant =
      CheckToken(server_, {.is_server = true}, request.cache_token(),
                 proto::ChunkGrant::OPERATION_READ, request.offset(), request.length());
  if (!grant.ok()) return std::nullopt;
  const TimePoint now = server_.runtime.GetTime();
  DecayingSum& served_bytes = demand_.GetServedBytes(now, grant->chunk_id(), request.offset());
  // If this server is busy with other segments, so are the others, and another copy would only
  // load the replicas.
  const double segment_bytes = served_bytes.GetValue(now);
  const double other_bytes = std::max(0.0, admitted_bytes_.GetValue(now) - segment_bytes);
  if (request.accepts_redirect() &&
      segment_bytes >= kMaxSegmentFraction * cache_rate_ + other_bytes) {
    return std::nullopt;
  }
  // A server with other traffic has a lower rate than the rest, but as many segments.
  if (request.is_first_copy() && redirects_first_copies_ &&
      static_cast<double>(pending_bytes_) > kMaxFirstCopySeconds * cache_rate_) {
    return std::nullopt;
  }
  const auto length = static_cast<double>(std::min(request.length(), kCacheSegmentBytes));
  served_bytes.AddAmount(now, length);
  admitted_bytes_.AddAmount(now, length);
  return AdmissionPool{.limits = {.max_bytes = kPoolBytes,
                                  .max_running_count = kPoolBytes / kBlockBytes,
                                  .max_queue_delay = kMaxQueueDelay}};
}

Task<absl::StatusOr<Message<proto::ReadChunkResponse>>> CacheService::ReadCache(
    RequestContext context, Message<proto::ReadCacheRequest> request) {
  const proto::ReadCacheRequest& header = request.header;
  CO_RETURN_IF_ERROR(ValidateRange(header.offset(), header.length(), kCacheSegmentBytes));
  CO_ASSIGN_OR_RETURN(
      const proto::ChunkGrant grant,
      CheckToken(server_, context.principal, header.cache_token(),
                 proto::ChunkGrant::OPERATION_READ, header.offset(), header.length()));
  if (!context.has_own_pool) co_return MakeRedirectError();
  BlockCache::Read read{
      .chunk_id = grant.chunk_id(),
      .offset = header.offset(),
      .length = header.length(),
      .deadline = context.deadline,
      .load_range = std::bind_front(FetchFromReplicas, std::ref(server_), std::cref(context),
                                    std::cref(grant), std::cref(header.cache_token()))};
  pending_bytes_ += header.length();
  const absl::Cleanup remove_pending_bytes = [&] { pending_bytes_ -= header.length(); };
  CO_ASSIGN_OR_RETURN(BlockCache::Result result, co_await ReadThroughCache(std::move(read)));
  const uint64_t byte_count = result.range.data.size();
  CO_RETURN_IF_ERROR((co_await pacer_.Acquire(byte_count, context.deadline)).status());
  RACKFS_COVERAGE_PROBE("chunkserver.cache_server_read");
  cache_served_bytes_ += byte_count;
  server_.client_reads.AddBytes(byte_count);
  auto reply = MakeBlockReply(grant.chunk_id(), header.offset(), std::move(result.range));
  // A load that others share counts as a hit. The first readers of a crowd would otherwise return
  // to the replicas, and fill the links that the fetches need.
  const TimePoint now = server_.runtime.GetTime();
  const double segment_bytes =
      demand_.GetServedBytes(now, grant.chunk_id(), header.offset()).GetValue(now);
  reply.header.set_is_cache_hit(result.is_hit ||
                                segment_bytes > static_cast<double>(header.length()));
  co_return reply;
}

Task<absl::StatusOr<BlockCache::Result>> CacheService::ReadThroughCache(BlockCache::Read read) {
  static prometheus::Counter& hit_bytes =
      GetCounter("rackfs_chunkserver_cache_hit_bytes_total",
                 "Bytes of popular data that were served from memory.");
  absl::StatusOr<BlockCache::Result> result = co_await cache_.ReadRange(std::move(read));
  if (result.ok() && result->is_hit)
    hit_bytes.Increment(static_cast<double>(result->range.data.size()));
  co_return result;
}

}  // namespace rackfs
