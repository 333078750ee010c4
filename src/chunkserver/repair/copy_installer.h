#pragma once

#include <cstdint>
#include <string>

#include "chunkserver/repair/copy_control.h"
#include "chunkserver/served_disk.h"

namespace rackfs {

// Reads temporary files back where necessary, and makes them replicas.
//
// Lifetime: the arguments of the constructor must outlive it, and it must outlive its calls.
class CopyInstaller {
 public:
  CopyInstaller(ServedDisk& disk, CopyControl& control, TimePoint deadline)
      : disk_(disk), control_(control), deadline_(deadline) {}

  Task<absl::Status> InstallReplica(ReplicaStore::Installation installation);
  // Reads back the `prefix_length` bytes of earlier attempts, and the whole file before it replaces
  // another one.
  Task<absl::Status> InstallCompleteReplica(proto::ChunkSummary committed, std::string path,
                                            ReplicaName name, uint64_t prefix_length);
  // Reads `length` bytes of `replica`, which must outlive the call, within the repair share.
  Task<absl::StatusOr<Inspection>> InspectFile(const ReplicaFile& replica, uint64_t length);
  // Inspects `length` bytes of the temporary file at `path` as the next process would find it.
  Task<absl::StatusOr<Inspection>> InspectTemporaryFile(std::string path, ReplicaName name,
                                                        uint64_t length);
  absl::Status ReportDamagedWrite(const std::string& path);

 private:
  // Reads `length` bytes of the complete copy at `path`. Returns Unavailable if they are damaged,
  // or are the whole chunk and contradict the CRC of `committed`.
  Task<absl::Status> VerifyTemporaryFile(proto::ChunkSummary committed, std::string path,
                                         ReplicaName name, uint64_t length);

  ServedDisk& disk_;
  CopyControl& control_;
  const TimePoint deadline_;
};

}  // namespace rackfs
