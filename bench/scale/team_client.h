#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/bench/metadata_load.h"
#include "client/client_context.h"
#include "rpc/credentials.h"
#include "scale/synthetic_layout.h"

namespace rackfs::scale {

// The only client of one generated team. Queries are half stats by path and half extent lookups
// with replica locations and tokens. A mutation commits a 4 MiB record append, and includes the
// chunk allocation that it needs. Files are Zipf-distributed.
//
// It commits bytes that it has not written and signs their receipts, so it is only for modelled
// chunkservers.
class TeamClient : public MetadataLoadClient {
 public:
  TeamClient(Runtime& runtime, ClientConfig config, const ClusterKeys& keys,
             const SyntheticLayout& layout, uint64_t team_index)
      : context_(runtime, std::move(config)),
        keys_(keys),
        layout_(layout),
        team_index_(team_index) {}

  Task<absl::Status> PrepareState() override;
  Task<absl::Status> SendQuery() override;
  Task<absl::Status> SendMutation() override;
  Task<absl::Status> VerifyAndClose() override;

 private:
  // A session may have 4,096 open chunks, and an allocation adds up to 256. This client releases
  // none, so at the limit its allocation would wait until the masters seal the idle ones.
  static constexpr uint64_t kMaxConcurrentCommitCount = 4096 - 256;

  uint64_t ChooseFile();
  std::string GetPath(uint64_t file_index) const;
  Task<absl::StatusOr<uint64_t>> GetSize(std::string path);
  Task<absl::Status> LookUpExtent(uint64_t file_index);
  Task<absl::Status> WaitForIdleChunk();
  Task<absl::Status> CommitRecord(std::string path);

  ClientContext context_;
  const ClusterKeys& keys_;
  const SyntheticLayout& layout_;
  const uint64_t team_index_;
  uint64_t expected_team_bytes_ = 0;
  // The open chunks that have no commit in flight.
  std::vector<proto::ChunkSummary> idle_chunks_;
  // As in the client library, one allocation serves all commits that are waiting, and a busy
  // client allocates spare chunks.
  Semaphore allocation_mutex_{context_.runtime, 1};
  Semaphore commit_slots_{context_.runtime, kMaxConcurrentCommitCount};
  uint32_t waiting_commit_count_ = 0;
  uint32_t pending_commit_count_ = 0;
};

}  // namespace rackfs::scale
