#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "client/read/extent_cache.h"
#include "client/read/replica_read.h"

namespace rackfs {

// Reads the bytes of one version of a file from whichever replicas can supply them. It hedges slow
// requests, reads around damage, and refreshes stale locations and tokens.
//
// Thread ownership: belongs to the runtime. Lifetime: must outlive its pending calls.
class ExtentReader {
 public:
  struct Result {
    // The verified bytes before the first one that could not be read.
    Buffer data;
    uint32_t crc32c = 0;
    // Not OK if `data` is short.
    absl::Status status;
  };

  struct Route {
    // The disk to try first. If it is zero, the reads of a chunk keep to one disk, or to one disk
    // for each long run if that disk cannot keep up.
    DiskId disk_id;
    bool uses_fetch_workers;
    // The previous attempt has left the only good replica.
    bool avoids_replicas;
  };

  // Reads stay below `end_offset`, which is within the file.
  ExtentReader(ClientContext& context, std::shared_ptr<ExtentCache> extents, uint64_t end_offset)
      : context_(context),
        extents_(std::move(extents)),
        end_offset_(end_offset),
        probe_mutex_(context.runtime, 1) {}

  // `length` is at most kMaxFrameBytes. Calls may be concurrent.
  Task<Result> ReadRange(uint64_t offset, uint64_t length, Route route = {});

  // Returns the CRC32C of a range from the checksums that its replicas store.
  Task<absl::StatusOr<uint32_t>> FetchChecksum(uint64_t offset, uint64_t length);

  bool HasMadeProgress() const { return has_made_progress_; }

  // Makes pending calls return instead of retrying.
  void Cancel() { is_cancelled_ = true; }

 private:
  // A nonempty prefix of a range. `data` is empty if only the checksum was requested.
  struct Part {
    Buffer data;
    uint64_t length = 0;
    uint32_t crc32c = 0;
  };
  struct Preference {
    ChunkId chunk_id = 0;
    DiskId disk_id = 0;
    // The chunk offset at which the reads of this disk began.
    uint64_t run_start = 0;
  };
  using PartFetcher = Task<absl::StatusOr<Part>> (ExtentReader::*)(ExtentPointer extent,
                                                                   uint64_t chunk_offset,
                                                                   uint64_t length,
                                                                   TimePoint deadline, Route route);

  // Fetches consecutive parts until they cover the range or one fails.
  Task<Result> FetchParts(PartFetcher fetch_part, uint64_t offset, uint64_t length, Route route);
  // Retries, with fresh locations, until the timeout or until all replicas have proved damaged.
  Task<absl::StatusOr<Part>> FetchPartWithRetries(PartFetcher fetch_part, uint64_t offset,
                                                  uint64_t length, Route route);

  // These try each replica, and fail as ReplicaErrors::MergeErrors() describes.
  Task<absl::StatusOr<Part>> ReadPart(ExtentPointer extent, uint64_t chunk_offset, uint64_t length,
                                      TimePoint deadline, Route route);
  Task<absl::StatusOr<Part>> CheckPart(ExtentPointer extent, uint64_t chunk_offset, uint64_t length,
                                       TimePoint deadline, Route route);

  // Returns the replicas in the order in which a read without Route::disk_id tries them.
  std::vector<size_t> RankReplicas(const proto::LocatedExtent& extent, uint64_t chunk_offset);

  // Before the first slow read of a chunk, prefers the replica whose path has the shortest queues.
  Task<> ProbeReplicas(ExtentPointer extent, FileRange chunk_range, std::vector<size_t> indexes);
  std::deque<Preference>::iterator FindPreference(ChunkId chunk_id);
  std::deque<Preference>::iterator AddPreference(Preference preference);

  ClientContext& context_;
  const std::shared_ptr<ExtentCache> extents_;
  const uint64_t end_offset_;
  Semaphore probe_mutex_;
  // The disks of the chunks that were read last.
  std::deque<Preference> preferences_;
  bool has_made_progress_ = false;
  bool is_starved_ = false;
  // Doubles after each attempt that has expired, until one succeeds.
  int timeout_factor_ = 1;
  // No call times out before this, because another one has made progress.
  TimePoint progress_deadline_ = TimePoint::min();
  bool is_cancelled_ = false;
};

}  // namespace rackfs
