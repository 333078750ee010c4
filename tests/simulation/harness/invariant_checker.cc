#include "simulation/harness/invariant_checker.h"

#include <algorithm>

#include <absl/strings/str_format.h>

#include "chunkserver/replica/disk_audit.h"
#include "common/crc32c.h"
#include "common/status.h"
#include "metadata/state_driver.h"

namespace rackfs {
namespace {

// After a server's last silence, the time in which a declaration of its death may still be chosen.
constexpr Duration kDeathCommitAllowance = 2s;

// Reads replicas from copies of the synced state of disks, in a world of its own.
class ReplicaReader {
 public:
  absl::StatusOr<ReplicaAudit> AuditSyncedReplica(ServerNode& node, const std::string& directory,
                                                  ChunkId chunk_id, uint64_t length) {
    const std::string key = node.GetName() + directory;
    std::shared_ptr<Disk>& disk = disks_[key];
    if (!disk) {
      process_.GetHost().AddDisk(key).RestoreImage(node.host->FindDisk(directory)->SaveImage());
      disk = *process_.GetRuntime().OpenDisk(key);
    }
    return world_.RunTask(process_, AuditReplica(process_.GetRuntime(), *disk, chunk_id, length));
  }

 private:
  SimulatedWorld world_;
  SimulatedProcess& process_ = world_.StartProcess("auditor");
  std::map<std::string, std::shared_ptr<Disk>> disks_;
};

std::vector<ChunkId> ListChunkIds(const ChunkTable& chunks) {
  std::vector<ChunkId> chunk_ids;
  for (ChunkSlot slot = 0; chunk_ids.size() < chunks.GetChunkCount(); ++slot) {
    if (chunks.IsSlotUsed(slot)) chunk_ids.push_back(chunks.GetChunkId(slot));
  }
  return chunk_ids;
}

// Checks the members of `stripe` that have one copy, which must be settled.
absl::Status CheckColdSpread(const ClusterState& state, const Stripe& stripe) {
  std::map<std::string, size_t> member_counts;
  for (const ChunkId chunk_id : stripe.chunk_ids) {
    if (!state.GetChunks().FindChunk(chunk_id)->is_single_copy) continue;
    for (const Replica& replica : state.GetChunks().GetReplicas(chunk_id)) {
      if (replica.state != ReplicaState::kGood ||
          !state.GetServers().IsDiskAvailable(replica.disk_index))
        continue;
      const ServerRecord& server = state.GetServers().GetServerOfDisk(replica.disk_index);
      if (++member_counts[server.name] > 1 ||
          ++member_counts[server.rack] > stripe.max_members_per_rack ||
          (stripe.max_members_per_zone != 0 &&
           ++member_counts[server.zone] > stripe.max_members_per_zone)) {
        return absl::InternalError(
            absl::StrFormat("cold stripe exceeds its limits: stripe_id=%d chunk_id=%016x server=%s",
                            stripe.stripe_id, chunk_id, server.name));
      }
    }
  }
  return absl::OkStatus();
}

uint32_t ComputeStateDigest(MetadataState& state) {
  const std::unique_ptr<SnapshotReader> reader = state.CreateSnapshotReader();
  uint32_t digest = 0;
  while (const std::optional<std::string> record = reader->ReadRecord())
    digest = ExtendCrc32c(digest, *record);
  return digest;
}

LogIndex GetAppliedIndex(const ServerNode* node) {
  return node->master->GetLog()->GetAppliedIndex();
}

}  // namespace

absl::Status InvariantChecker::CheckMasters(bool compares_states) {
  RecordSilences();
  if (compares_states) RETURN_IF_ERROR(CheckDigests());
  const ClusterState* state = FindCurrentState();
  if (state == nullptr) return absl::OkStatus();
  if (!state->GetFreezeReason().empty()) {
    return absl::InternalError("the cluster is frozen: " + state->GetFreezeReason());
  }
  return CheckDeaths(state->GetServers());
}

absl::Status InvariantChecker::CheckNewCommitsAreDurable() {
  const ClusterState* state = FindCurrentState();
  if (state == nullptr) return absl::OkStatus();
  std::vector<ChunkId> chunk_ids = ListChunkIds(state->GetChunks());
  std::erase_if(chunk_ids, [&](ChunkId chunk_id) {
    const uint64_t length = state->GetChunks().FindChunk(chunk_id)->length;
    return std::exchange(audited_lengths_[chunk_id], length) == length;
  });
  return AddContext(AuditChunks(*state, chunk_ids, /*requires_repair=*/false),
                    "committed bytes are not durable");
}

absl::Status InvariantChecker::CheckFullRedundancy() {
  const ClusterState* state = FindCurrentState();
  if (state == nullptr) return absl::InternalError("no master has the newest state");
  return AddContext(AuditChunks(*state, ListChunkIds(state->GetChunks()), /*requires_repair=*/true),
                    "redundancy is not restored");
}

void InvariantChecker::SaveCurrentState() {
  MetadataState& state =
      *std::ranges::max(cluster_.GetRunningMasters(), {}, GetAppliedIndex)->master->GetState();
  RACKFS_CHECK(
      metadata::LoadRecords(metadata::ReadRecords(*state.CreateSnapshotReader()), saved_state_)
          .ok());
}

absl::Status InvariantChecker::CheckSavedStateIsIntact() {
  const ClusterState& state = saved_state_.GetClusterState();
  return AddContext(AuditChunks(state, ListChunkIds(state.GetChunks()), /*requires_repair=*/true),
                    "rolled-back masters have destroyed newer data");
}

absl::Status InvariantChecker::CheckMastersCaughtUp() {
  if (faults_.is_replacing_master)
    return absl::InternalError("the replacement of a master is incomplete");
  const LogIndex required_index = std::exchange(catch_up_index_, highest_applied_index_);
  for (ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master || node.is_retired || faults_.lost_servers.contains(node.GetName()))
      continue;
    if (node.master == nullptr || required_index == 0 || GetAppliedIndex(&node) < required_index) {
      return absl::InternalError(absl::StrFormat("master is behind: name=%s required_index=%d",
                                                 node.GetName(), required_index));
    }
  }
  return absl::OkStatus();
}

absl::Status InvariantChecker::CheckDisksAreEmpty(TimePoint max_slowdown_end_time) {
  const ClusterState* state = FindCurrentState();
  if (state == nullptr) return absl::InternalError("no master has the newest state");
  if (state->GetChunks().GetChunkCount() > 0) {
    const ChunkId chunk_id = ListChunkIds(state->GetChunks()).front();
    const ChunkRecord& chunk = *state->GetChunks().FindChunk(chunk_id);
    return absl::InternalError(absl::StrFormat(
        "chunk remains after purge: chunk_id=%016x is_sealed=%d referenced_bytes=%d", chunk_id,
        +chunk.is_sealed, chunk.referenced_bytes));
  }
  if (const ChunkOverhead overhead = state->GetChunks().GetOverhead(kAdministratorTeamId);
      overhead != ChunkOverhead()) {
    return absl::InternalError(absl::StrFormat(
        "quota overhead remains after purge: open_chunk_count=%d unreferenced_bytes=%d",
        overhead.open_chunk_count, overhead.unreferenced_bytes));
  }
  for (const ServerNode& node : cluster_.GetNodes()) {
    for (const SimulatedDisk* disk : node.disks) {
      if (disk->GetSlowedOperationEndTime() > max_slowdown_end_time) continue;
      for (const std::string& path : disk->ListFiles()) {
        if (node.is_master || path.find('/') == std::string::npos) continue;
        return absl::InternalError(absl::StrFormat("replica remains after purge: server=%s path=%s",
                                                   node.GetName(), path));
      }
    }
  }
  return absl::OkStatus();
}

const ClusterState* InvariantChecker::FindCurrentState() {
  const std::vector<ServerNode*> masters = cluster_.GetRunningMasters();
  const auto newest = std::ranges::max_element(masters, {}, GetAppliedIndex);
  if (newest == masters.end() || GetAppliedIndex(*newest) < highest_applied_index_) return nullptr;
  highest_applied_index_ = GetAppliedIndex(*newest);
  return &(*newest)->master->GetState()->GetClusterState();
}

absl::Status InvariantChecker::CheckDigests() {
  for (const ServerNode* node : cluster_.GetRunningMasters()) {
    const LogIndex index = GetAppliedIndex(node);
    if (std::exchange(digested_indexes_[node->GetName()], index) == index) continue;
    const uint32_t digest = ComputeStateDigest(*node->master->GetState());
    const uint32_t expected_digest = digests_.try_emplace(index, digest).first->second;
    if (digest != expected_digest) {
      return absl::InternalError(absl::StrFormat(
          "master states differ: name=%s log_index=%d expected_digest=%08x actual_digest=%08x",
          node->GetName(), index, expected_digest, digest));
    }
  }
  return absl::OkStatus();
}

void InvariantChecker::RecordSilences() {
  SimulatedWorld& world = cluster_.GetWorld();
  const auto& nodes = cluster_.GetNodes();
  for (const ServerNode& node : nodes) {
    size_t& known_count =
        known_node_counts_.try_emplace(node.GetName(), nodes.size()).first->second;
    size_t unreachable_count = 0;
    for (size_t index = 0; index < nodes.size(); ++index) {
      const ServerNode& other = nodes[index];
      unreachable_count +=
          other.is_master && other.IsRunning() &&
          (index >= known_count ||
           !world.GetNetwork().IsReachable(node.host->GetInterface(), other.host->GetInterface()));
    }
    const bool is_silent = !node.IsRunning() || node.process->IsPaused() ||
                           unreachable_count > cluster_.GetOptions().master_count / 2;
    if (!is_silent) known_count = nodes.size();
    // A server sends no heartbeats until its startup has completed.
    TimePoint& time = last_silence_times_[node.GetName()];
    time = is_silent ? world.GetTime() : std::max(time, std::min(node.ready_time, world.GetTime()));
  }
}

absl::Status InvariantChecker::CheckDeaths(const ServerTable& servers) {
  // A declaration that an earlier leader appended is chosen only once a new leader exists.
  const ServerNode* leader = cluster_.FindLeader();
  if (leader == nullptr) return absl::OkStatus();
  // Neither is a declaration chosen while the leader's log is stalled for lack of a quorum.
  const LogIndex applied_index = GetAppliedIndex(leader);
  const bool has_pending_entries = std::ranges::any_of(
      leader->master->GetLog()->GetMemberStatuses(),
      [&](const MemberStatus& status) { return status.durable_log_index > applied_index; });
  if (std::exchange(death_check_index_, applied_index) == applied_index && has_pending_entries)
    return absl::OkStatus();
  const TimePoint previous_check_time =
      std::exchange(last_death_check_time_, cluster_.GetWorld().GetTime());
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (!server.is_dead) dead_servers_.erase(server.name);
    if (!server.is_dead || !dead_servers_.insert(server.name).second) continue;
    if (last_silence_times_[server.name] < previous_check_time - kDeathCommitAllowance) {
      return absl::InternalError("live server was declared dead: name=" + server.name);
    }
  }
  return absl::OkStatus();
}

absl::Status InvariantChecker::AuditChunks(const ClusterState& state,
                                           const std::vector<ChunkId>& chunk_ids,
                                           bool requires_repair) {
  ReplicaReader reader;
  for (const ChunkId chunk_id : chunk_ids) {
    const ChunkRecord& chunk = *state.GetChunks().FindChunk(chunk_id);
    if (chunk.length == 0) continue;
    const Stripe* cold_stripe =
        state.GetStripes().FindCommittedStripe(chunk_id, proto::STORAGE_CLASS_COLD);
    // Nothing can rebuild a held member of a removed stripe.
    if (chunk.is_single_copy && cold_stripe == nullptr && chunk.referenced_bytes == 0) continue;
    std::set<std::string> racks;
    std::string findings;
    for (const Replica& replica : state.GetChunks().GetReplicas(chunk_id)) {
      ServerNode& node =
          cluster_.GetNode(state.GetServers().GetServerOfDisk(replica.disk_index).name);
      const absl::StatusOr<ReplicaAudit> audit = reader.AuditSyncedReplica(
          node, state.GetServers().GetDisk(replica.disk_index).path, chunk_id, chunk.length);
      const bool is_intact =
          audit.ok() && audit->damaged_ranges.empty() && audit->crc32c == chunk.crc32c;
      if (requires_repair ? is_intact && !faults_.lost_servers.contains(node.GetName())
                          : is_intact || faults_.damaged_servers.contains(node.GetName())) {
        racks.insert(node.host->GetRack());
      }
      absl::StrAppendFormat(&findings, " %s(state=%d is_intact=%d audit=%s)", node.GetName(),
                            static_cast<int>(replica.state), is_intact,
                            absl::StatusCodeToString(audit.status().code()));
    }
    if (requires_repair && cold_stripe != nullptr && chunk_id == cold_stripe->chunk_ids.back()) {
      RETURN_IF_ERROR(CheckColdSpread(state, *cold_stripe));
    }
    if (racks.size() < chunk.GetCopyCount()) {
      return absl::InternalError(
          absl::StrFormat("chunk_id=%016x length=%d is_sealed=%d replicas:%s", chunk_id,
                          +chunk.length, +chunk.is_sealed, findings));
    }
  }
  return absl::OkStatus();
}

}  // namespace rackfs
