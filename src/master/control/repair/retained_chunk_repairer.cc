#include "master/control/repair/retained_chunk_repairer.h"

#include <algorithm>
#include <vector>

#include <absl/container/btree_map.h>

#include "common/chunk_generation.h"
#include "master/control/inventory/replica_checker.h"
#include "metadata/cluster/redundancy_policy.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kPassInterval = 1s;
constexpr uint32_t kPageSize = 1024;
constexpr uint64_t kVerificationRate = 10'000'000;

struct Holder {
  DiskIndex disk = 0;
  proto::ChunkSummary content;
};
using HoldersByChunk = absl::btree_map<ChunkId, std::vector<Holder>>;

bool HasLaggingMaster(const LeaderContext& context) {
  return !context.GetState().HasFeatureLevel(kFeatureLevel5) &&
         context.master.GetLog().GetMinStoredCommitIndex() <
             context.GetLeadership().first_log_index;
}

// `length` is zero for an open replica.
bool MayBeRetained(const LeaderContext& context, ChunkId chunk_id, uint64_t length) {
  const ChunkRecord* record = context.GetChunks().FindChunk(chunk_id);
  if (record == nullptr && !IsClusterSpecific(chunk_id) && HasLaggingMaster(context)) return true;
  return context.GetRestoreState() == RestoreState::kRestored &&
         !context.GetChunks().WasIssued(chunk_id, context.GetState().GetEpoch()) &&
         (record == nullptr || length == 0 || length > record->length);
}

Task<absl::Status> ListHolders(LeaderContext& context, DiskIndex disk, HoldersByChunk& holders) {
  proto::ListReplicasRequest request;
  request.set_disk_id(context.GetDiskId(disk));
  request.set_limit(kPageSize);
  while (true) {
    CO_ASSIGN_OR_RETURN(const proto::ListReplicasResponse page,
                        co_await context.CallServerOfDisk(kListReplicasMethod, disk, request));
    for (int index = 0; index < std::min(page.chunk_ids_size(), page.lengths_size()); ++index) {
      const ChunkId chunk_id = page.chunk_ids(index);
      if (!MayBeRetained(context, chunk_id, page.lengths(index))) continue;
      proto::ListReplicasRequest description_request = request;
      description_request.set_limit(1);
      description_request.set_described_chunk_id(chunk_id);
      const auto reply =
          co_await context.CallServerOfDisk(kListReplicasMethod, disk, description_request);
      if (!reply.ok()) continue;
      const uint64_t length = reply->description().length();
      if (length == 0 || !MayBeRetained(context, chunk_id, length)) continue;
      // A listing also names files that are damaged or have vanished.
      proto::VerifyReplicasRequest verification;
      verification.set_disk_id(request.disk_id());
      verification.set_bytes_per_second(kVerificationRate);
      *verification.add_chunks() = reply->description();
      CO_ASSIGN_OR_RETURN(
          const proto::ReplicaOutcomes result,
          co_await context.CallServerOfDisk(kVerifyReplicasMethod, disk, std::move(verification),
                                            GetTransferTimeout(length, 1, kVerificationRate)));
      if (std::ranges::count(result.outcomes(), proto::REPLICA_OUTCOME_OK) > 0) {
        holders[chunk_id].push_back({disk, reply->description()});
      }
    }
    if (!page.has_more() || page.chunk_ids().empty()) co_return absl::OkStatus();
    request.set_start_after_chunk_id(*page.chunk_ids().rbegin());
  }
}

std::optional<DiskIndex> ChooseDestination(LeaderContext& context,
                                           const std::vector<Holder>& holders) {
  const DiskCatalog& catalog = context.GetCatalog();
  const size_t first_index = context.runtime.GetRandomBelow(catalog.GetDiskCount());
  for (size_t count = 0; count < catalog.GetDiskCount(); ++count) {
    const auto disk = static_cast<DiskIndex>((first_index + count) % catalog.GetDiskCount());
    const auto is_in_rack = [&](const Holder& holder) {
      return catalog.GetDisk(holder.disk).rack == catalog.GetDisk(disk).rack;
    };
    if (catalog.GetDisk(disk).IsWritable() && std::ranges::none_of(holders, is_in_rack))
      return disk;
  }
  return std::nullopt;
}

Task<absl::Status> CopyChunk(LeaderContext& context, BandwidthBudget& budget, RateQueue& rate_queue,
                             std::vector<Holder> holders) {
  const auto get_length = [](const Holder& holder) { return holder.content.length(); };
  const Holder source = std::ranges::max(holders, {}, get_length);
  std::erase_if(holders,
                [&](const Holder& holder) { return get_length(holder) < get_length(source); });
  if (holders.size() >= kStandardRedundancy.GetCopyCount()) co_return absl::OkStatus();
  const std::optional<DiskIndex> destination = ChooseDestination(context, holders);
  if (!destination) co_return absl::OkStatus();
  const ResourceList resources = budget.ListResources({source.disk}, *destination);
  CO_ASSIGN_OR_RETURN(const uint64_t rate,
                      co_await rate_queue.ReserveRate(resources, [] { return 1.0; }));
  proto::RepairReplicasRequest request;
  request.set_disk_id(context.GetDiskId(*destination));
  request.set_placement_log_index(context.AddEpochToIndex(context.GetLeadership().first_log_index));
  request.set_bytes_per_second(rate);
  *request.add_chunks() = source.content;
  proto::ReplicaLocation& location = *request.add_sources();
  location.set_disk_id(context.GetDiskId(source.disk));
  location.set_address(context.GetServers().GetServerOfDisk(source.disk).address);
  const auto reply =
      co_await context.CallServerOfDisk(kRepairReplicasMethod, *destination, std::move(request),
                                        GetTransferTimeout(get_length(source), 1, rate));
  rate_queue.ReleaseRate(resources, rate);
  co_return reply.status();
}

}  // namespace

Task<> RepairRetainedChunks(LeaderContext& context, BandwidthBudget& budget,
                            RateQueue& rate_queue) {
  while (co_await context.Sleep(kPassInterval)) {
    if (context.GetRestoreState() != RestoreState::kRestored && !HasLaggingMaster(context))
      continue;
    HoldersByChunk holders;
    for (DiskIndex disk = 0; context.IsActive() && disk < context.GetCatalog().GetDiskCount();
         ++disk) {
      // The next pass repeats what has failed.
      (co_await ListHolders(context, disk, holders)).IgnoreError();
    }
    for (auto& [chunk_id, chunk_holders] : holders) {
      if (!context.IsActive()) break;
      (co_await CopyChunk(context, budget, rate_queue, std::move(chunk_holders))).IgnoreError();
    }
  }
}

}  // namespace rackfs
