#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "chunkserver/disk/disk_monitor.h"
#include "chunkserver/replica/replica_format.h"
#include "chunkserver/replica/replica_store.h"

namespace rackfs {

// The temporary file of a repair.
struct TemporaryCopy {
  std::string path;
  // Stays open between attempts, so that the final sync reports the errors of all writes.
  std::shared_ptr<File> file;
  // Device::GetFailedFlushCount() before the first write.
  uint64_t initial_failed_flush_count = 0;
  // The prefix that a later attempt need not fetch, up to the whole chunk. It is written, but need
  // not be synced or compared with the committed CRC.
  std::deque<RecordHeader> records;
};

// The temporary files of one disk whose copies have failed for a transient cause, and which the
// next attempt continues. They are never replicas or sources, and a restart removes them.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class InterruptedCopyTable {
 public:
  InterruptedCopyTable(Runtime& runtime, ReplicaStore& store, DiskMonitor& monitor)
      : runtime_(runtime), store_(store), monitor_(monitor) {}

  // Keeps `copy` for a limited time, and while the disk has space for new chunks. Removes its file
  // instead if it has no records, if the table is full, or if the table has a copy of the chunk.
  Task<> KeepOrRemoveCopy(proto::ChunkSummary content, TemporaryCopy copy);

  // Passes the copy with the id, length and CRC of `content` to the caller, if there is one.
  std::optional<TemporaryCopy> TakeCopy(const proto::ChunkSummary& content);

  // Removes the copy of the chunk and its file, if there is one.
  Task<> RemoveCopy(ChunkId chunk_id);

  // Removes all copies and refreshes the free space. Returns false if there was no copy.
  Task<bool> RemoveAllCopies();

  std::vector<ChunkId> ListChunkIds() const;

 private:
  struct Entry {
    proto::ChunkSummary content;
    TemporaryCopy copy;
    TimePoint expiry_time;
  };

  Task<> RemoveExpiredCopies();

  Runtime& runtime_;
  ReplicaStore& store_;
  DiskMonitor& monitor_;
  std::map<ChunkId, Entry> entries_;
  bool is_expiry_running_ = false;
};

}  // namespace rackfs
