#pragma once

#include <cstdint>
#include <tuple>
#include <vector>

#include <absl/container/btree_set.h>

#include "master/command_log.h"
#include "master/compaction/compaction_planner.h"
#include "master/control/cluster_controller.h"
#include "master/control/leader_context.h"
#include "master/control/placement/disk_catalog.h"
#include "master/expiry_manager.h"
#include "runtime/synchronization.h"

namespace rackfs {

// On the leader, periodically searches all files for ranges to compact, and packs those into jobs
// of one chunk each. docs/design/compaction.md describes the protocol. The jobs for cold data wait
// for their stripes, so each storage class has a compactor of its own.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class Compactor {
 public:
  Compactor(Runtime& runtime, CommandLog& log, ClusterController& controller,
            ExpiryManager& expiry_manager, const MasterSettings& settings,
            proto::StorageClass storage_class)
      : runtime_(runtime),
        log_(log),
        controller_(controller),
        expiry_manager_(expiry_manager),
        settings_(settings),
        is_cold_(storage_class == proto::STORAGE_CLASS_COLD),
        jobs_(runtime) {}

  void Start() { runtime_.Spawn(RunPasses()); }

 private:
  struct Batch {
    std::vector<CompactionRange> ranges;
    uint64_t byte_count = 0;
    size_t extent_count = 0;
    uint64_t max_bytes = 0;
  };

  // The chunk, offset and length of an extent, and the disk from which it is read.
  using ExtentSource = std::tuple<ChunkId, uint64_t, uint64_t, DiskIndex>;
  static ExtentSource MakeExtentSource(const CompactionRange& range, DiskIndex disk);

  Task<> RunPasses();

  // Returns the number of slices of the search.
  Task<int64_t> RunPass(LeaderTerm& term);

  // Starts the job of `batch` first if `range` does not fit. `batch` must outlive the call.
  Task<> AddToBatch(LeaderTerm& term, Batch& batch, CompactionRange range);

  // Copies a range of a damaged chunk from a replica that has not failed to supply it, if any.
  Task<> StartSalvageJob(LeaderTerm& term, CompactionRange range);

  // Returns the bytes that further jobs may copy. A backup keeps their source chunks until the next
  // one, so in a writable cluster they get only a part of the space above the reserves.
  uint64_t ComputeCopyLimit(const LeaderContext& context);

  // Waits until compaction may use bandwidth and a job slot is free.
  Task<> StartJob(LeaderTerm& term, Batch batch);
  // Waits for the running jobs if they have used up their space. Returns false if the copy
  // could not be encoded for lack of space.
  Task<bool> ReserveColdSpace(LeaderTerm& term, uint64_t byte_count);
  Task<> RunJob(LeaderTerm& term, Batch batch);

  Runtime& runtime_;
  CommandLog& log_;
  ClusterController& controller_;
  ExpiryManager& expiry_manager_;
  const MasterSettings& settings_;
  const bool is_cold_;
  TaskGroup jobs_;
  // A job of the current pass has failed for lack of space.
  bool is_out_of_space_ = false;
  bool has_completed_job_ = false;
  // What further jobs may copy before the running ones have ended.
  uint64_t remaining_cold_bytes_ = 0;
  // The longest chunk for whose parity an average disk has room.
  uint64_t max_cold_job_bytes_ = 0;
  // Doubles after each pass in which no batch fitted.
  uint64_t batch_divisor_ = 1;
  // The bytes of the running and the completed jobs since the backup at `backup_log_index_`.
  uint64_t copied_bytes_ = 0;
  LogIndex backup_log_index_ = 0;
  // An entry stays until its chunk is repaired or freed.
  absl::btree_set<ExtentSource> unreadable_sources_;
  // The highest file version of the previous pass. All files draw their versions from one counter,
  // so a file with no higher version has been unchanged for at least one interval.
  uint64_t idle_version_ = 0;
};

}  // namespace rackfs
