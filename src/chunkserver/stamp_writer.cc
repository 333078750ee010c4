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

}  // namespace

const proto::FenceState& GetStoredFenceState(const ServerContext& server) {
  const proto::FenceState* newest_state = &proto::FenceState::default_instance();
  for (const std::unique_ptr<ServedDisk>& disk : server.disks) {
    const proto::FenceState& state = disk->fence_file.GetStoredState();
    if (IsOlderState(*newest_state, state)) newest_state = &state;
  }
  return *newest_state;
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
