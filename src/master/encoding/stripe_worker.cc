#include "master/encoding/stripe_worker.h"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "common/crc32c.h"
#include "common/error_proto.h"
#include "master/encoding/stripe_budget.h"
#include "master/encoding/stripe_sources.h"
#include "protocol/chunkserver_methods.h"
#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

constexpr int kMaxRangeAttemptCount = 4;
// Below this, the overhead of a fetch exceeds what the budget leaves for it.
constexpr uint64_t kMinRangeBytes = 16 * kKiB;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kSourceCheckInterval = 2s;

// Returns the number of members that are read at `offset`.
uint32_t CountInputs(const proto::StripeLayout& layout, uint64_t offset) {
  return std::ranges::count_if(layout.members(), [&](const proto::StripeLayout::Member& member) {
    return !member.sources().empty() && member.chunk().length() > offset;
  });
}

ResourceList ListIncomingLinks(const BandwidthBudget& budget, DiskIndex disk) {
  ResourceList resources = budget.ListIncomingResources(disk);
  resources.erase(resources.begin());
  return resources;
}

}  // namespace

absl::StatusOr<const Stripe*> FindPendingStripe(const LeaderContext& context, StripeId stripe_id) {
  RETURN_IF_ERROR(context.CheckActive());
  if (const Stripe* stripe = context.GetState().GetStripes().FindStripe(stripe_id)) return stripe;
  return absl::AbortedError(absl::StrFormat("stripe was aborted: stripe_id=%d", stripe_id));
}

DiskIndex ChooseWorkerDisk(LeaderTerm& term, EncodingThrottle& throttle,
                           const DiskList& candidates) {
  BandwidthBudget& budget = term.GetBudget();
  return std::ranges::min(candidates, {}, [&](DiskIndex disk) {
    // A source of repairs has little of its disk left for the parity.
    return std::tuple(
        term.GetContext().GetCatalog().GetDisk(disk).is_slow,
        budget.GetRepairDemand().IsAnyExhausted(budget.ListIncomingResources(disk)) ||
            budget.GetRepairDemand().IsAnyExhausted(budget.ListOutgoingResources(disk)),
        throttle.GetComputationLoads().GetLoad(ListIncomingLinks(budget, disk)));
  });
}

StripeWorker::StripeWorker(LeaderTerm& term, EncodingThrottle& throttle,
                           EncodingThrottle::JobId job_id, const PendingStripe& stripe, Phase phase,
                           DiskIndex disk)
    : term_(term),
      context_(term.GetContext()),
      throttle_(throttle),
      job_id_(job_id),
      stripe_(stripe),
      phase_(phase),
      disk_(disk),
      incoming_links_(ListIncomingLinks(term.GetBudget(), disk)) {
  throttle_.GetComputationLoads().AddStream(incoming_links_);
  request_.set_disk_id(context_.GetDiskId(disk));
  request_.set_stores_parity(phase == Phase::kEncoding);
}

void StripeWorker::Release() {
  throttle_.GetComputationLoads().RemoveStream(std::exchange(incoming_links_, {}));
  ReleaseStreams();
}

Task<absl::Status> StripeWorker::ComputeSegment(StripeSegment& segment,
                                                std::function<bool()> may_continue) {
  if (segment.offset == segment.end) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(ChooseSources(/*is_retry=*/false));
  while (segment.offset < segment.end && may_continue()) {
    CO_ASSIGN_OR_RETURN(const Checksums range_crc32cs,
                        co_await ComputeRange(ChooseRange(segment.offset, segment.end)));
    for (int index = 0; index < request_.stripe().members_size(); ++index) {
      segment.crc32cs[index] = CombineCrc32c(segment.crc32cs[index], range_crc32cs[index],
                                             ClipToMember(request_.stripe().members(index).chunk(),
                                                          segment.offset, request_.length()));
    }
    segment.offset += request_.length();
  }
  co_return absl::OkStatus();
}

absl::Status StripeWorker::ChooseSources(bool is_retry) {
  ASSIGN_OR_RETURN(const Stripe* const stripe, FindPendingStripe(context_, stripe_.stripe_id));
  const std::vector<DiskList>& parity_disks = stripe_.parity_disks;
  const std::span<const ChunkId> data_ids = stripe->GetDataChunkIds();
  // Each parity member must contribute to a decoded member, or be compared with the others.
  const std::span<const ChunkId> decoded_ids = data_ids.first(
      phase_ == Phase::kVerification ? std::min(parity_disks.size(), data_ids.size()) : 0);
  ReleaseStreams();
  data_sources_.clear();
  for (const DiskList& disks : parity_disks)
    AddStream(phase_ == Phase::kEncoding ? disk_ : disks.back());
  absl::Status status;
  proto::StripeLayout layout =
      BuildStripeLayout(context_.GetState(), *stripe, [&](ChunkId chunk_id) -> DiskList {
        if (std::ranges::count(decoded_ids, chunk_id) +
                std::ranges::count(stripe_.parity_chunk_ids, chunk_id) >
            0)
          return {};
        if (DiskList disks = ListGoodDisks(context_, chunk_id); !disks.empty()) {
          const DiskIndex source = ChooseSource(std::move(disks), is_retry);
          AddStream(source);
          data_sources_.emplace_back(chunk_id, source);
          return {source};
        }
        status = absl::UnavailableError(
            absl::StrFormat("stripe member has no good replica: chunk_id=%016x", chunk_id));
        return {};
      });
  RETURN_IF_ERROR(status);
  for (size_t index = 0; index < parity_disks.size(); ++index) {
    proto::StripeLayout::Member& parity =
        *layout.mutable_members(static_cast<int>(data_ids.size() + index));
    parity.mutable_chunk()->set_length(stripe_.parity_length);
    if (phase_ == Phase::kEncoding) continue;
    parity.mutable_chunk()->set_crc32c(stripe_.parity_crc32cs[index]);
    *parity.add_sources() = LocateDisk(context_.GetServers(), parity_disks[index].back());
  }
  *request_.mutable_stripe() = std::move(layout);
  return absl::OkStatus();
}

DiskIndex StripeWorker::ChooseSource(DiskList disks, bool is_retry) {
  std::swap(disks.front(), disks[context_.runtime.GetRandomBelow(disks.size())]);
  return std::ranges::min(disks, {}, [&](DiskIndex disk) {
    const ResourceList resources = term_.GetBudget().ListOutgoingResources(disk);
    return std::pair(RankSource(disk), is_retry ? std::pair(0.0, 0.0)
                                                : throttle_.GetMemberLoads().GetLoad(resources));
  });
}

std::pair<bool, bool> StripeWorker::RankSource(DiskIndex source) const {
  BandwidthBudget& budget = term_.GetBudget();
  return {context_.GetCatalog().GetDisk(source).is_slow,
          budget.GetRepairDemand().IsAnyExhausted(budget.ListOutgoingResources(source))};
}

bool StripeWorker::HasObsoleteSource() const {
  return std::ranges::any_of(data_sources_, [&](const auto& entry) {
    const auto [chunk_id, source] = entry;
    const DiskList disks = ListGoodDisks(context_, chunk_id);
    if (std::ranges::count(disks, source) == 0) return !disks.empty();
    const std::pair<bool, bool> rank = RankSource(source);
    return (rank.first || rank.second) &&
           std::ranges::any_of(disks, [&](DiskIndex disk) { return RankSource(disk) < rank; });
  });
}

void StripeWorker::AddStream(DiskIndex disk) {
  const ResourceList resources = term_.GetBudget().ListOutgoingResources(disk);
  throttle_.GetMemberLoads().AddStream(resources);
  stream_resources_.insert(stream_resources_.end(), resources.begin(), resources.end());
}

void StripeWorker::ReleaseStreams() {
  throttle_.GetMemberLoads().RemoveStream(stream_resources_);
  stream_resources_.clear();
}

ResourceList StripeWorker::ChooseRange(uint64_t offset, uint64_t end) {
  const proto::StripeLayout& layout = request_.stripe();
  request_.set_offset(offset);
  request_.set_length(1);
  ResourceList resources = ListResources();
  const double full_rate = GetMinCapacity(resources);
  throttle_.RecordFullRate(full_rate);
  const uint32_t input_count = CountInputs(layout, offset);
  const uint64_t member_bytes =
      static_cast<uint64_t>(full_rate * ToSeconds(throttle_.GetRequestDuration())) / input_count;
  const uint64_t length =
      std::bit_floor(std::min(std::max(member_bytes, kMinRangeBytes), GetMaxRangeBytes(layout)));
  request_.set_length(std::min(length, end - offset));
  if (CountInputs(layout, offset + request_.length() - 1) != input_count) return ListResources();
  return resources;
}

ResourceList StripeWorker::ListResources() const {
  // The members that reach the end of the range share the whole rate there.
  const uint32_t input_count =
      CountInputs(request_.stripe(), request_.offset() + request_.length() - 1);
  return ListStripeResources(context_.GetServers(), term_.GetBudget(), request_.stripe(), disk_,
                             request_.offset(), input_count,
                             request_.stores_parity() ? stripe_.parity_disks.size() : 0);
}

Task<absl::StatusOr<uint64_t>> StripeWorker::ReserveRate(ResourceList& resources, bool is_retry) {
  while (true) {
    bool has_obsolete_source = false;
    TimePoint check_time = context_.GetTime();
    // The wait can last as long as a repair, and replicas move meanwhile.
    const auto get_fraction = [&]() -> absl::StatusOr<double> {
      const double fraction = throttle_.GetRateFraction(job_id_);
      if (fraction == 0 || context_.GetTime() < check_time) return fraction;
      check_time = context_.GetTime() + kSourceCheckInterval;
      RETURN_IF_ERROR(FindPendingStripe(context_, stripe_.stripe_id).status());
      has_obsolete_source = HasObsoleteSource();
      if (!has_obsolete_source) return fraction;
      return absl::AbortedError("a source is obsolete");
    };
    absl::StatusOr<uint64_t> rate = co_await term_.GetRateQueue().ReserveRate(
        resources, get_fraction, throttle_.GetRequestShare());
    if (!has_obsolete_source) co_return rate;
    // A repair can make the sources of all workers obsolete at once.
    co_await context_.EndSlice();
    CO_RETURN_IF_ERROR(ChooseSources(is_retry));
    resources = ListResources();
  }
}

proto::ComputeStripeRequest StripeWorker::BuildRequestWithSpareSources() const {
  proto::ComputeStripeRequest request = request_;
  // The stripe may have been aborted during the wait for a rate.
  if (!FindPendingStripe(context_, stripe_.stripe_id).ok()) return request;
  auto member = request.mutable_stripe()->mutable_members()->begin();
  for (const auto& [chunk_id, source] : data_sources_) {
    while (member->chunk().chunk_id() != chunk_id) ++member;
    for (const DiskIndex disk : ListGoodDisks(context_, chunk_id)) {
      if (disk != source) *member->add_sources() = LocateDisk(context_.GetServers(), disk);
    }
  }
  return request;
}

Transfer StripeWorker::DescribeTransfer() const {
  Transfer transfer = {.disk = disk_, .job_start_time = stripe_.start_time};
  for (const DiskList& disks : stripe_.parity_disks) {
    // The encoding is futile if a later copy of its parity will be abandoned.
    const auto begin = phase_ == Phase::kEncoding ? disks.begin() : disks.end() - 1;
    transfer.required_disks.insert(transfer.required_disks.end(), begin, disks.end());
  }
  for (const auto& [chunk_id, source] : data_sources_)
    transfer.replaceable_sources.push_back(source);
  return transfer;
}

Task<absl::StatusOr<Checksums>> StripeWorker::ComputeRange(ResourceList resources) {
  for (int attempt = 1;; ++attempt) {
    CO_ASSIGN_OR_RETURN(const uint64_t rate,
                        co_await ReserveRate(resources, /*is_retry=*/attempt > 1));
    const auto reply = co_await CallAtReservedRate(
        term_, stripe_.stripe_id, kComputeStripeMethod, DescribeTransfer(),
        BuildRequestWithSpareSources(), rate,
        request_.length() * CountInputs(request_.stripe(), request_.offset()));
    term_.GetRateQueue().ReleaseRate(resources, rate);
    absl::Status status = reply.ok() ? DecodeError(reply->error()) : reply.status();
    if (status.ok() && reply->crc32cs_size() != request_.stripe().members_size()) {
      status = absl::InternalError(
          absl::StrFormat("malformed reply: member_count=%d crc32c_count=%d",
                          request_.stripe().members_size(), reply->crc32cs_size()));
    }
    if (status.ok()) co_return Checksums(reply->crc32cs().begin(), reply->crc32cs().end());
    if (attempt == kMaxRangeAttemptCount) co_return status;
    CO_RETURN_IF_ERROR(CheckTransferDisks(term_, DescribeTransfer()));
    co_await context_.Sleep(kRetryInterval);
    CO_RETURN_IF_ERROR(ChooseSources(/*is_retry=*/true));
    resources = ListResources();
  }
}

}  // namespace rackfs
