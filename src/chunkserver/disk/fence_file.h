#pragma once

#include <memory>

#include <absl/status/status.h>

#include "chunkserver/disk/device.h"
#include "chunkserver/stamp_fence.h"

namespace rackfs {

// Persists the fence on one disk. The file has two sectors that are overwritten alternately, so a
// torn write leaves the previous state and a full disk does not prevent an update.
//
// Thread ownership: belongs to the device's runtime. Lifetime: must outlive Runtime::Shutdown().
class FenceFile {
 public:
  FenceFile(Device& device, const StampFence& fence);

  // Allocates the file on a new disk, while that has space. `disk` must outlive the call.
  static Task<absl::Status> AllocateFile(Disk& disk);

  // Reads the stored state, which has only is_stamp_lost if the file is absent or cannot be opened,
  // or if both sectors are damaged.
  Task<absl::Status> LoadState();
  const proto::FenceState& GetStoredState() const { return stored_state_; }

  // Makes the history, epoch, ballot and rollback flag of the fence durable, if they are not yet.
  Task<absl::Status> PersistLeader();

  // Writes and syncs the whole state of the fence.
  Task<absl::Status> PersistState();

 private:
  Task<absl::Status> WriteState();

  Device& device_;
  const StampFence& fence_;
  Semaphore write_mutex_;
  proto::FenceState stored_state_;
  // False until the file is known to hold both sectors and to have a durable directory entry.
  bool is_initialized_ = false;
  uint64_t next_sector_index_ = 0;
};

}  // namespace rackfs
