#pragma once

#include "chunkserver/server_context.h"

namespace rackfs {

// Sets `highest_stamp` and `stored_stamp` of `heartbeat`.
void ReportStamps(const ServerContext& server, proto::Heartbeat& heartbeat);

// Accepts the stamps of heartbeat replies, and keeps the highest stamp on stable storage, where it
// reveals a later rollback of the masters. It syncs at most once a second, to the disks in turn.
//
// Thread ownership: belongs to the server's runtime. Lifetime: `server` must outlive it.
class StampWriter {
 public:
  explicit StampWriter(ServerContext& server) : server_(server) {}

  // Called periodically. Does not wait for the disk.
  void StoreLatestStamp();

 private:
  ServerContext& server_;
  size_t disk_index_ = 0;
  TimePoint next_write_time_ = TimePoint::min();
};

}  // namespace rackfs
