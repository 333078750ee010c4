#include "master/control/drain_diagnosis.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

#include "master/control/repair/chunk_assessment.h"

namespace rackfs {
namespace {

std::string DescribeSuspectReplicas(const LeaderContext& context, ChunkId chunk_id) {
  std::string text =
      absl::StrFormat("chunk %016x waits for its replicas on suspect disks:", chunk_id);
  for (const Replica& replica : context.GetChunks().GetReplicas(chunk_id)) {
    const DiskIndex disk = replica.disk_index;
    const DiskView& view = context.GetCatalog().GetDisk(disk);
    if (!view.IsMember() || view.IsInService()) continue;
    absl::StrAppend(&text, " ", context.GetServers().GetServerOfDisk(disk).name, ":",
                    context.GetServers().GetDisk(disk).path);
  }
  return text;
}

}  // namespace

std::string DescribeDrainWait(const LeaderContext& context, const ServerMonitor& monitor,
                              ChunkId chunk_id) {
  if (!context.AllowsChanges()) return "the cluster is frozen or unconfirmed";
  const auto [redundancy, request] =
      AssessChunk(GetChunkCopies(context.GetChunks(), chunk_id), context.GetCatalog().GetDisks());
  if (redundancy >= Redundancy::kNoLiveRack) {
    const ClusterState& state = context.GetState();
    if (state.GetStripes().IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD)) {
      return absl::StrFormat("chunk %016x must be rebuilt from its stripe; see `rackfs status`",
                             chunk_id);
    }
    if (state.GetChunks().FindChunk(chunk_id)->is_single_copy) {
      return absl::StrFormat(
          "chunk %016x is kept for a lagging master or for the latest backup; run `rackfs "
          "master-state backup`",
          chunk_id);
    }
    return absl::StrFormat("chunk %016x has no good replica on a live server; run `rackfs fsck`",
                           chunk_id);
  }
  if (!request) return DescribeSuspectReplicas(context, chunk_id);
  if (monitor.IsRepairHeld() && request->priority != RepairPriority::kLastReplica) {
    return "only last replicas are copied, because many servers are silent";
  }
  const proto::BackgroundPolicy& policy = context.GetState().GetBackgroundPolicy();
  const bool is_repair = request->priority <= RepairPriority::kRepair;
  const char* work_name = is_repair ? "repair" : "rebalance";
  const double rate = is_repair
                          ? GetRateFraction(policy.has_repair_rate(), policy.repair_rate())
                          : GetRateFraction(policy.has_rebalance_rate(), policy.rebalance_rate());
  if (rate == 0) return absl::StrFormat("%s is paused; see `rackfs background`", work_name);
  if (request->priority != RepairPriority::kTrim &&
      !context.GetCatalog().HasDestination(request->kept_disks)) {
    return absl::StrFormat("no rack without a replica of chunk %016x has a healthy disk with space",
                           chunk_id);
  }
  if (request->priority == RepairPriority::kDrain &&
      context.GetChunks().FindChunk(chunk_id)->is_single_copy) {
    const bool has_retired_stripe =
        !context.GetState().GetRetiredStripes().ListStripesOfChunk(chunk_id).empty();
    return absl::StrFormat(
        "its copies run at a %s rate of %g%%, and cold chunk %016x needs a disk with space on a "
        "server and in a rack that its stripe allows%s",
        work_name, rate * 100, chunk_id,
        has_retired_stripe
            ? "; its former stripe counts until the next `rackfs master-state backup`"
            : "");
  }
  return absl::StrFormat("its copies are queued or running, at a %s rate of %g%%", work_name,
                         rate * 100);
}

}  // namespace rackfs
