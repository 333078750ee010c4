#include "chunkserver/stamp_writer.h"

#include "chunkserver/served_disk.h"

namespace rackfs {
namespace {

// A synced sector costs a spinning disk a seek and a rotation, which is under 2% of this.
constexpr Duration kWriteInterval = 1s;

Task<> PersistFence(ServedDisk& disk) {
  // The next disk repeats a failed write, and DiskMonitor examines the error.
  (co_await disk.fence_file.PersistState()).IgnoreError();
}

const proto::FenceState& GetStoredFenceState(const ServerContext& server) {
  const proto::FenceState* newest_state = &proto::FenceState::default_instance();
  for (const std::unique_ptr<ServedDisk>& disk : server.disks) {
    const proto::FenceState& state = disk->fence_file.GetStoredState();
    if (IsOlderState(*newest_state, state)) newest_state = &state;
  }
  return *newest_state;
}

}  // namespace

void ReportStamps(const ServerContext& server, proto::Heartbeat& heartbeat) {
  server.fence.FillReport(heartbeat);
  if (heartbeat.has_highest_stamp()) {
    // Only a recovery needs the lists, and reads them from the registration.
    proto::LeaderStamp& stamp = *heartbeat.mutable_highest_stamp();
    stamp.clear_proposer_first_log_indexes();
    stamp.clear_proposer_boot_ids();
    auto& key_ids = *stamp.mutable_revoked_key_ids();
    if (!key_ids.empty()) key_ids.erase(key_ids.begin(), key_ids.end() - 1);
  }
  const proto::LeaderStamp& stamp = GetStoredFenceState(server).highest_stamp();
  proto::Heartbeat::StoredStamp& stored_stamp = *heartbeat.mutable_stored_stamp();
  stored_stamp.set_epoch(stamp.epoch());
  stored_stamp.set_backup_unix_ms(stamp.backup_unix_ms());
  stored_stamp.set_ballot_round(stamp.ballot_round());
  if (!stamp.revoked_key_ids().empty()) {
    stored_stamp.set_last_revoked_key_id(*stamp.revoked_key_ids().rbegin());
  }
}

void StampWriter::StoreLatestStamp() {
  if (const std::optional<proto::LeaderStamp> stamp = server_.exchange.TakeStamp()) {
    // The next heartbeat shows a refused leader the stamp that supersedes its own.
    server_.fence.AcceptStamp(*stamp).IgnoreError();
  }
  const TimePoint now = server_.runtime.GetTime();
  if (now < next_write_time_ ||
      !IsOlderState(GetStoredFenceState(server_), server_.fence.GetState())) {
    return;
  }
  for (size_t count = 0; count < server_.disks.size(); ++count) {
    disk_index_ = (disk_index_ + 1) % server_.disks.size();
    ServedDisk& disk = *server_.disks[disk_index_];
    if (disk.monitor.HasFailed() || !disk.monitor.CheckResponsive().ok()) continue;
    next_write_time_ = now + kWriteInterval;
    server_.runtime.Spawn(PersistFence(disk));
    return;
  }
}

}  // namespace rackfs
