#pragma once

#include <cstdint>
#include <deque>
#include <stop_token>
#include <vector>

#include "client/write/write_pipeline.h"
#include "rackfs/types.h"

namespace rackfs {

inline constexpr uint64_t kMaxSmallFileBytes = kBlockBytes;

// Batches the concurrent creations of small files, so that they share one frame and its three
// syncs. Each file has a commit, and so a result, of its own.
//
// Thread ownership: belongs to the runtime. Lifetime: must outlive Runtime::Shutdown().
class SmallFileWriter {
 public:
  explicit SmallFileWriter(ClientContext& context);

  // `data` has 1 to kMaxSmallFileBytes bytes. A stop request prevents a commit that has not begun.
  Task<absl::StatusOr<FileInfo>> WriteFile(PublishOptions target, Buffer data,
                                           std::stop_token stop_token);
  // Like WriteFile(), for the placement that `commit` has.
  Task<absl::StatusOr<FileInfo>> CommitData(proto::Commit commit, Buffer data,
                                            std::stop_token stop_token);

 private:
  struct File {
    Buffer data;
    proto::Commit commit;
    Promise<absl::StatusOr<proto::MutationResponse>> response;
    std::stop_token stop_token;
  };

  // Runs once for each time that `queue_` becomes, or is left, nonempty.
  Task<> WriteNextBatch();
  std::vector<File> TakeBatch();
  Task<> CommitFile(WritePipeline& pipeline, FileRange range, File file);

  ClientContext& context_;
  std::deque<File> queue_;
  // Held while the frame of a batch is being written.
  Semaphore frame_slots_;
};

}  // namespace rackfs
