#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/constants.h"
#include "paxos/protocol.h"
#include "runtime/disk.h"

// The files of one master. The manifest names the live ones, so a missing file is detected.

namespace rackfs::paxos {

inline constexpr const char* kDirectoryPath = "paxos";
inline constexpr const char* kIncomingSnapshotPath = "paxos/incoming-snapshot";
inline constexpr const char* kReservePath = "paxos/reserve";
inline constexpr const char* kProbePath = "paxos/probe";

// No record is appended to a segment that has reached this length.
inline constexpr uint64_t kMaxSegmentBytes = 16 * kMiB;

std::string GetSegmentPath(uint64_t file_id);
std::string GetSnapshotPath(uint64_t file_id);

// Returns the paths of all segments and snapshots, live or not.
Task<absl::StatusOr<std::vector<std::string>>> ListDataFiles(Disk& disk);

// Moves all files to "superseded-EPOCH/paxos", which leaves the directory of an empty master. After
// an interruption, it is that of a damaged one.
Task<absl::Status> MoveSupersededState(Disk& disk, uint64_t restore_epoch);

struct Manifest {
  struct Segment {
    uint64_t file_id = 0;
    // Unknown for the segment that is being appended to.
    std::optional<uint64_t> length;
    // Bounds the indexes in the segment. Not stored.
    LogIndex last_index = 0;
  };

  std::string cluster_id;
  std::string member_name;
  Ballot promised_ballot;
  std::optional<uint64_t> snapshot_file_id;
  std::vector<Segment> segments;
};

// Replaces the manifest, after making the directory entries of its files durable.
Task<absl::Status> WriteManifest(Disk& disk, Manifest manifest);

// Returns NotFound, DataLoss, or Unimplemented for an unknown format version.
Task<absl::StatusOr<Manifest>> ReadManifest(Disk& disk);

}  // namespace rackfs::paxos
