// The commands of ClusterState that change servers and disks.
#include <algorithm>
#include <utility>

#include "common/status.h"
#include "metadata/cluster/cluster_state.h"
#include "metadata/cluster/redundancy_policy.h"

namespace rackfs {
namespace {

constexpr size_t kMaxDiskCount = kUnusedDiskIndex;

// Returns the disks with replicas that `command` would move to another rack or zone.
std::vector<DiskIndex> ListRackChanges(const ServerTable& servers, const ChunkTable& chunks,
                                       const proto::RegisterServer& command) {
  std::vector<DiskIndex> disks;
  if (const auto index = servers.FindServer(command.name()))
    disks = servers.GetServer(*index).disks;
  for (const proto::RegisterServer::Disk& disk : command.disks()) {
    if (const auto index = servers.FindDisk(disk.disk_id())) disks.push_back(*index);
  }
  std::erase_if(disks, [&](DiskIndex disk) {
    const ServerRecord& server = servers.GetServerOfDisk(disk);
    return (server.rack == command.rack() && server.zone == command.zone()) ||
           chunks.GetInventory(disk).slots.empty();
  });
  return disks;
}

// A disk counts as replaced when another one has its path. A known disk that `command` moves to the
// path of an absent one replaces nothing, so the absent disk gets a path that a move has vacated.
// Returns the new paths.
absl::btree_map<DiskIndex, std::string> ReassignVacatedPaths(const ServerTable& servers,
                                                             const proto::RegisterServer& command) {
  const std::optional<ServerIndex> server_index = servers.FindServer(command.name());
  if (!server_index) return {};
  absl::btree_set<DiskIndex> listed_disks;
  absl::btree_set<std::string> vacated_paths;
  absl::btree_set<std::string> target_paths;
  for (const proto::RegisterServer::Disk& listed_disk : command.disks()) {
    const std::optional<DiskIndex> index = servers.FindDisk(listed_disk.disk_id());
    if (!index) continue;
    listed_disks.insert(*index);
    const DiskRecord& disk = servers.GetDisk(*index);
    if (disk.server_index != *server_index || disk.path == listed_disk.path()) continue;
    vacated_paths.insert(disk.path);
    target_paths.insert(listed_disk.path());
  }
  for (const proto::RegisterServer::Disk& disk : command.disks()) vacated_paths.erase(disk.path());

  const std::vector<DiskIndex>& disks = servers.GetServer(*server_index).disks;
  // The latest disk of each path: the one that was in service, or else the newest.
  absl::btree_map<std::string, DiskIndex> latest_disks;
  for (const DiskIndex index : disks) {
    DiskIndex& latest = latest_disks.try_emplace(servers.GetDisk(index).path, index).first->second;
    if (servers.GetDisk(latest).is_failed) latest = index;
  }
  absl::btree_map<DiskIndex, std::string> new_paths;
  for (const auto& [path, index] : latest_disks) {
    if (vacated_paths.empty()) break;
    if (listed_disks.contains(index) || !target_paths.contains(path)) continue;
    new_paths[index] = std::move(vacated_paths.extract(vacated_paths.begin()).value());
  }
  return new_paths;
}

// A leader logs about 64 advances in each pass, and more at the start of its term.
constexpr size_t kMaxAdvanceCount = 192;

void RecordAdvance(const proto::AdvanceScrub& command, int64_t time_unix_ms, ScrubProgress& scrub) {
  std::vector<ScrubProgress::Advance>& advances = scrub.applied_advances;
  const ScrubProgress::Advance advance = {
      .old_cursor = scrub.cursor_chunk_id,
      .new_cursor = command.is_pass_complete() ? UINT64_MAX : command.cursor_chunk_id(),
      .start_unix_ms = advances.empty() ? scrub.pass_start_unix_ms : advances.back().end_unix_ms,
      .end_unix_ms = time_unix_ms};
  if (advance.old_cursor != 0 &&
      GetChunkSlot(advance.new_cursor) <= GetChunkSlot(advance.old_cursor))
    return;
  if (advances.size() == kMaxAdvanceCount) advances.erase(advances.begin());
  advances.push_back(advance);
}

}  // namespace

absl::Status ClusterState::ValidateRegistration(const proto::RegisterServer& command) const {
  if (command.name().empty() || command.rack().empty() ||
      servers_.GetDiskCount() + command.disks_size() > kMaxDiskCount) {
    return absl::InvalidArgumentError("registration has no name, no rack or too many disks");
  }
  const std::optional<ServerIndex> server_index = servers_.FindServer(command.name());
  absl::btree_set<DiskId> disk_ids;
  for (const proto::RegisterServer::Disk& disk : command.disks()) {
    const std::optional<DiskIndex> disk_index = servers_.FindDisk(disk.disk_id());
    const bool is_used_elsewhere = disk_index && servers_.IsDiskAvailable(*disk_index) &&
                                   servers_.GetDisk(*disk_index).server_index != server_index;
    if (!disk_ids.insert(disk.disk_id()).second || is_used_elsewhere) {
      return absl::AlreadyExistsError(
          absl::StrFormat("disk is a clone of one in use: server=%s path=%s disk_id=%016x",
                          command.name(), disk.path(), disk.disk_id()));
    }
  }
  if (HasFeatureLevel(kFeatureLevel2)) return absl::OkStatus();
  const std::vector<DiskIndex> moved_disks = ListRackChanges(servers_, chunks_, command);
  if (moved_disks.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "a disk with replicas must be drained before it changes rack: server=%s path=%s "
      "registered_rack=%s new_rack=%s",
      command.name(), servers_.GetDisk(moved_disks[0]).path,
      servers_.GetServerOfDisk(moved_disks[0]).rack, command.rack()));
}

void ClusterState::MarkRackChanges(const proto::RegisterServer& command) {
  for (const DiskIndex disk_index : ListRackChanges(servers_, chunks_, command)) {
    DiskRecord disk = servers_.GetDisk(disk_index);
    disk.has_changed_rack = true;
    UpdateDisk(disk_index, std::move(disk));
  }
}

absl::Status ClusterState::RegisterServer(const proto::RegisterServer& command) {
  RETURN_IF_ERROR(ValidateRegistration(command));
  MarkRackChanges(command);
  if (HasFeatureLevel(kFeatureLevel3)) {
    for (const auto& [disk_index, path] : ReassignVacatedPaths(servers_, command)) {
      DiskRecord disk = servers_.GetDisk(disk_index);
      disk.path = path;
      UpdateDisk(disk_index, std::move(disk));
    }
  }
  const std::optional<ServerIndex> known_index = servers_.FindServer(command.name());
  const ServerIndex server_index = known_index.value_or(servers_.GetServerCount());
  UpdateServer(server_index,
               {.name = command.name(),
                .rack = command.rack(),
                .host = command.host(),
                .address = command.address(),
                .boot_id = command.boot_id(),
                .registration_log_index = log_index_,
                .maintenance_until_unix_ms =
                    known_index ? servers_.GetServer(server_index).maintenance_until_unix_ms : 0,
                .zone = command.zone()});

  for (const DiskIndex disk_index : std::vector(servers_.GetServer(server_index).disks)) {
    SealChunksOnDisk(disk_index);
    DiskRecord disk = servers_.GetDisk(disk_index);
    disk.is_failed = true;
    disk.is_reconciled = false;
    UpdateDisk(disk_index, std::move(disk));
  }

  for (const proto::RegisterServer::Disk& listed_disk : command.disks()) {
    const std::optional<DiskIndex> disk_index = servers_.FindDisk(listed_disk.disk_id());
    DiskRecord disk = {.disk_id = listed_disk.disk_id(),
                       .scrub = {.pass_start_unix_ms = time_unix_ms_,
                                 .previous_pass_start_unix_ms = time_unix_ms_}};
    if (disk_index) {
      disk = servers_.GetDisk(*disk_index);
      // A disk that was drained to be moved is writable again on its new server.
      disk.is_draining &= disk.server_index == server_index;
    } else {
      pending_deletions_.AddPage();
    }
    disk.server_index = server_index;
    disk.path = listed_disk.path();
    disk.is_failed = false;
    disk.is_reconciled = false;
    UpdateDisk(disk_index.value_or(servers_.GetDiskCount()), std::move(disk));
  }
  return absl::OkStatus();
}

absl::Status ClusterState::DeclareServerDead(const proto::DeclareServerDead& command) {
  ASSIGN_OR_RETURN(const ServerIndex server_index, ResolveServer(command.name()));
  ServerRecord server = servers_.GetServer(server_index);
  for (const DiskIndex disk_index : server.disks) SealChunksOnDisk(disk_index);
  server.is_dead = true;
  UpdateServer(server_index, std::move(server));
  return absl::OkStatus();
}

absl::Status ClusterState::MarkDiskReconciled(const proto::MarkDiskReconciled& command) {
  ASSIGN_OR_RETURN(const DiskIndex disk_index, ResolveDisk(command.disk_id()));
  if (servers_.GetServerOfDisk(disk_index).registration_log_index ==
      command.registration_log_index()) {
    DiskRecord disk = servers_.GetDisk(disk_index);
    disk.is_reconciled = true;
    UpdateDisk(disk_index, std::move(disk));
  }
  return absl::OkStatus();
}

absl::Status ClusterState::SetDraining(const proto::SetDraining& command) {
  std::vector<DiskIndex> disk_indexes;
  for (const DiskId disk_id : command.disk_ids()) {
    ASSIGN_OR_RETURN(disk_indexes.emplace_back(), ResolveDisk(disk_id));
  }
  for (const DiskIndex disk_index : disk_indexes) {
    if (command.is_draining()) SealChunksOnDisk(disk_index);
    DiskRecord disk = servers_.GetDisk(disk_index);
    disk.is_draining = command.is_draining();
    UpdateDisk(disk_index, std::move(disk));
  }
  return absl::OkStatus();
}

absl::Status ClusterState::SetMaintenance(const proto::SetMaintenance& command) {
  std::vector<ServerIndex> server_indexes;
  for (const std::string& name : command.server_names()) {
    ASSIGN_OR_RETURN(server_indexes.emplace_back(), ResolveServer(name));
  }
  for (const ServerIndex server_index : server_indexes) {
    ServerRecord server = servers_.GetServer(server_index);
    server.maintenance_until_unix_ms = command.until_unix_ms();
    UpdateServer(server_index, std::move(server));
  }
  return absl::OkStatus();
}

absl::Status ClusterState::RemoveServer(const proto::RemoveServer& command) {
  ASSIGN_OR_RETURN(const ServerIndex server_index, ResolveServer(command.name()));
  ServerRecord server = servers_.GetServer(server_index);
  for (const DiskIndex disk_index : server.disks) {
    const size_t replica_count = chunks_.GetInventory(disk_index).slots.size();
    const bool is_repair_target = std::ranges::any_of(repair_tasks_, [&](const auto& task) {
      return task.second.disk_id() == servers_.GetDisk(disk_index).disk_id;
    });
    if (replica_count != 0 || is_repair_target) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "server holds or is receiving replicas; drain it first: server=%s replica_count=%d",
          server.name, replica_count));
    }
  }
  for (const DiskIndex disk_index : server.disks) {
    while (!GetPendingDeletions(disk_index).empty()) {
      ErasePendingDeletion(GetPendingDeletions(disk_index).begin()->first, disk_index);
    }
  }
  server.is_dead = true;
  server.is_removed = true;
  UpdateServer(server_index, std::move(server));
  return absl::OkStatus();
}

absl::Status ClusterState::AdvanceScrub(const proto::AdvanceScrub& command) {
  ASSIGN_OR_RETURN(const DiskIndex disk_index, ResolveDisk(command.disk_id()));
  DiskRecord disk = servers_.GetDisk(disk_index);
  if (HasFeatureLevel(kFeatureLevel3)) {
    disk.scrub.applied_advances = {};
  } else {
    RecordAdvance(command, time_unix_ms_, disk.scrub);
  }
  if (command.is_pass_complete()) {
    disk.scrub.previous_pass_start_unix_ms =
        std::exchange(disk.scrub.pass_start_unix_ms, time_unix_ms_);
  }
  disk.scrub.cursor_chunk_id = command.is_pass_complete() ? 0 : command.cursor_chunk_id();
  if (HasFeatureLevel(kFeatureLevel3)) disk.scrub.history = command.history();
  servers_.PutDisk(disk_index, std::move(disk));
  return absl::OkStatus();
}

absl::StatusOr<DiskIndex> ClusterState::ResolveDisk(DiskId disk_id) const {
  if (const std::optional<DiskIndex> index = servers_.FindDisk(disk_id)) return *index;
  return absl::NotFoundError(absl::StrFormat("unknown disk: disk_id=%016x", disk_id));
}

absl::StatusOr<ServerIndex> ClusterState::ResolveServer(const std::string& name) const {
  if (const std::optional<ServerIndex> index = servers_.FindServer(name)) return *index;
  return absl::NotFoundError(absl::StrFormat("unknown chunkserver: name=%s", name));
}

std::optional<DiskList> ClusterState::ResolveSafeDisks(
    const google::protobuf::RepeatedField<uint64_t>& disk_ids, size_t copy_count) const {
  if (std::cmp_not_equal(disk_ids.size(), copy_count)) return std::nullopt;
  DiskList disks;
  CopySpread spread;
  for (const DiskId disk_id : disk_ids) {
    const std::optional<DiskIndex> index = servers_.FindDisk(disk_id);
    if (!index || !servers_.IsDiskAvailable(*index)) return std::nullopt;
    const DiskRecord& disk = servers_.GetDisk(*index);
    const RackIndex rack = servers_.GetServer(disk.server_index).rack_index;
    if (!disk.is_reconciled || disk.is_draining || !spread.AddCopy({rack})) {
      return std::nullopt;
    }
    disks.push_back(*index);
  }
  return disks;
}

void ClusterState::UpdateServer(ServerIndex server_index, ServerRecord server) {
  servers_.PutServer(server_index, std::move(server));
  if (observer_ != nullptr) observer_->OnServerChanged(server_index);
}

void ClusterState::UpdateDisk(DiskIndex disk_index, DiskRecord disk) {
  const ServerIndex server_index = disk.server_index;
  servers_.PutDisk(disk_index, std::move(disk));
  if (observer_ != nullptr) observer_->OnServerChanged(server_index);
}

}  // namespace rackfs
