#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/identifiers.h"
#include "runtime/disk.h"

namespace rackfs {

inline constexpr const char* kReplicaDirectory = "replicas";

// What the name of a replica file encodes, so that start-up reads only the directory:
// "<chunk id>.open" or "<chunk id>.<length>.<placement index>.sealed".
struct ReplicaName {
  ChunkId chunk_id = 0;
  LogIndex placement_index = 0;
  // Zero unless the replica is sealed.
  uint32_t length = 0;
  bool is_sealed = false;

  // The path relative to the root of the disk.
  std::string FormatPath() const;

  bool operator==(const ReplicaName&) const = default;
};

// Returns the path at which a repair builds a replica. `nonce` separates concurrent repairs.
std::string FormatTemporaryPath(ChunkId chunk_id, uint64_t nonce);

struct ReplicaListing {
  // One for each chunk, in chunk id order: the sealed file with the highest placement index, if
  // any.
  std::vector<ReplicaName> replicas;
  // The other files of those chunks. A name does not show which file of a chunk is intact.
  std::vector<ReplicaName> duplicates;
  // The files of interrupted repairs.
  std::vector<std::string> temporary_paths;
};

// Classifies the sorted `entries` of kReplicaDirectory. Ignores names that it does not recognize.
ReplicaListing ParseReplicaDirectory(const std::vector<DirectoryEntry>& entries);

}  // namespace rackfs
