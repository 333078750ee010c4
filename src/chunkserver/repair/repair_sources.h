#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/server_context.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// A source of a repair request, shared by the chunks of that request.
struct RemoteSource {
  proto::ReplicaLocation location;
  // True after a transient error, until a fetch succeeds. Such a source is tried last.
  bool is_failing = false;
};

// Verified bytes of a chunk.
struct ChunkFragment {
  uint64_t offset = 0;
  Buffer data;

  uint64_t GetEnd() const { return offset + data.size(); }
};

// The replicas from which one chunk can be copied, in order of preference.
//
// Lifetime: `server`, `disk` and `remote_sources` must outlive it, and it must outlive its calls.
class RepairSources {
 public:
  RepairSources(ServerContext& server, ServedDisk& disk, ChunkId chunk_id,
                std::vector<RemoteSource>& remote_sources, TimePoint deadline);

  // Makes the replica on the destination disk the first source, if there is one.
  Task<> AddLocalReplica();

  // Returns the whole range, each block from the first source that can supply it, or else DataLoss.
  // Stays within the background caps of this server.
  Task<absl::StatusOr<Buffer>> ReadRange(uint64_t offset, uint64_t length);

  // Like ReadRange(), but omits the blocks that no source can supply.
  Task<std::vector<ChunkFragment>> ReadIntactFragments(uint64_t offset, uint64_t length);

  // From now on, ignores a suspect source unless its stored checksums yield the committed CRC.
  void RequireCommittedChecksums(const proto::ChunkSummary& committed) { committed_ = committed; }

  // Null unless the destination disk has a replica that could be opened.
  const ReplicaFile* GetLocalReplica() const { return local_replica_.get(); }

  // False only if the destination disk is known to have no file of this chunk.
  bool HasLocalFile() const { return has_local_file_; }

  // Moves the first source to the end. No read may be running.
  void RotateSources();
  size_t GetSourceCount() const { return sources_.size(); }

  // True if a transient error may have kept a source from supplying intact blocks.
  bool HasSkippedSource() const { return has_skipped_source_; }

 private:
  struct Source {
    // Null for the local replica.
    RemoteSource* remote = nullptr;
    bool is_absent = false;
  };

  // These return a non-empty verified prefix of the range. If a remote source cannot supply one,
  // they lower `unreadable_end` to the next offset at which it may.
  Task<absl::StatusOr<Buffer>> ReadPrefix(uint64_t offset, uint64_t length,
                                          RateLimiter::Permit& ingress_permit,
                                          uint64_t& unreadable_end);
  Task<absl::StatusOr<Buffer>> ReadLocal(uint64_t offset, uint64_t length);
  Task<absl::StatusOr<Buffer>> ReadRemote(RemoteSource& source, uint64_t offset, uint64_t length,
                                          RateLimiter::Permit& ingress_permit,
                                          uint64_t& unreadable_end);

  ServerContext& server_;
  ServedDisk& disk_;
  const ChunkId chunk_id_;
  const TimePoint deadline_;
  std::shared_ptr<ReplicaFile> local_replica_;
  std::vector<Source> sources_;
  std::optional<proto::ChunkSummary> committed_;
  bool has_local_file_ = false;
  bool has_skipped_source_ = false;
};

}  // namespace rackfs
