#include "simulation/harness/stripe_damage.h"

#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "common/check.h"
#include "master/control/cluster_controller.h"
#include "metadata/metadata_state.h"

namespace rackfs {
namespace {

void DeleteReplicaFiles(SimulatedCluster& cluster, ChunkId chunk_id) {
  spdlog::info("destroying a stripe member: chunk_id={:016x}", chunk_id);
  const std::string prefix = absl::StrFormat("replicas/%016x", chunk_id);
  for (const ServerNode& node : cluster.GetNodes()) {
    for (SimulatedDisk* disk : node.disks) {
      for (const std::string& path : disk->ListFiles()) {
        if (!path.starts_with(prefix)) continue;
        // The server may have the file open.
        RACKFS_CHECK(disk->TruncateFile(path, 0).ok() && disk->RemoveFile(path).ok());
      }
    }
  }
}

}  // namespace

absl::Status CheckIsEncoded(SimulatedCluster& cluster) {
  const ServerNode* leader = cluster.FindLeader();
  std::optional<proto::ClusterStatus> status;
  if (leader != nullptr) status = leader->master->GetController()->PeekStatus();
  if (!status || status->is_awaiting_server_quorum())
    return absl::InternalError("no confirmed leader reports a status");
  const proto::ColdStatus& cold = status->cold();
  // Copies wait for the next backup once one has been started.
  const bool has_backup = leader->master->GetState()
                              ->GetClusterState()
                              .GetBackupHolds()
                              .GetProgress()
                              .start_log_index() != 0;
  if (status->has_cold() &&
      (!cold.has_scan_age_ms() || cold.bytes_to_encode() + cold.bytes_to_restore() +
                                          cold.stripes_to_replace() +
                                          (has_backup ? 0 : cold.bytes_to_reduce()) >
                                      0)) {
    return absl::InternalError("a conversion is incomplete: " + cold.ShortDebugString());
  }
  const proto::ClusterStatus::Parity& parity = status->parity();
  if (!parity.is_counting() && parity.chunks_without_parity() + parity.pending_stripes() +
                                       status->chunks().under_replicated() ==
                                   0) {
    return absl::OkStatus();
  }
  return absl::InternalError(absl::StrFormat("encoding is incomplete: parity={%s} chunks={%s}",
                                             parity.ShortDebugString(),
                                             status->chunks().ShortDebugString()));
}

bool DestroyRandomMembers(SimulatedCluster& cluster) {
  const StripeTable::Shards& shards =
      cluster.FindLeader()->master->GetState()->GetClusterState().GetStripes().GetShards();
  std::vector<const Stripe*> stripes;
  for (size_t index = 0; index < shards.GetPageCount(); ++index) {
    for (const auto& [stripe_id, stripe] : shards.GetPage(index)) stripes.push_back(&stripe);
  }
  SeededRandom& random = cluster.GetWorld().GetRandom();
  size_t member_count = random.GetInRange(1, 2);
  if (stripes.empty()) return true;
  const Stripe& stripe = *random.ChooseElement(stripes);
  if (stripe.IsCold()) member_count = random.GetInRange(1, stripe.parity_count);
  std::vector<ChunkId> chunk_ids = stripe.chunk_ids;
  for (size_t count = 0; count < member_count; ++count) {
    const ChunkId chunk_id =
        chunk_ids[random.GetBelow(count == 0 ? stripe.GetDataChunkIds().size() : chunk_ids.size())];
    std::erase(chunk_ids, chunk_id);
    DeleteReplicaFiles(cluster, chunk_id);
  }
  return member_count < stripe.parity_count;
}

}  // namespace rackfs
