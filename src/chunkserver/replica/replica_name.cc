#include "chunkserver/replica/replica_name.h"

#include <tuple>
#include <utility>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include "common/constants.h"

namespace rackfs {
namespace {

constexpr const char* kTemporarySuffix = ".partial";

std::string GetEntryPath(const DirectoryEntry& entry) {
  return absl::StrFormat("%s/%s", kReplicaDirectory, entry.name);
}

std::optional<ReplicaName> ParseReplicaName(const DirectoryEntry& entry) {
  const std::vector<absl::string_view> fields = absl::StrSplit(entry.name, '.');
  ReplicaName name{.is_sealed = fields.size() == 4};
  if (entry.is_directory || !absl::SimpleHexAtoi(fields[0], &name.chunk_id)) return std::nullopt;
  if (name.is_sealed && !(absl::SimpleAtoi(fields[1], &name.length) &&
                          absl::SimpleAtoi(fields[2], &name.placement_index))) {
    return std::nullopt;
  }
  if (name.length > kMaxChunkBytes || name.FormatPath() != GetEntryPath(entry)) return std::nullopt;
  return name;
}

}  // namespace

std::string ReplicaName::FormatPath() const {
  if (!is_sealed) return absl::StrFormat("%s/%016x.open", kReplicaDirectory, chunk_id);
  return absl::StrFormat("%s/%016x.%d.%d.sealed", kReplicaDirectory, chunk_id, length,
                         placement_index);
}

std::string FormatTemporaryPath(ChunkId chunk_id, uint64_t nonce) {
  return absl::StrFormat("%s/%016x.%016x%s", kReplicaDirectory, chunk_id, nonce, kTemporarySuffix);
}

ReplicaListing ParseReplicaDirectory(const std::vector<DirectoryEntry>& entries) {
  ReplicaListing listing;
  for (const DirectoryEntry& entry : entries) {
    if (entry.name.ends_with(kTemporarySuffix))
      listing.temporary_paths.push_back(GetEntryPath(entry));
    std::optional<ReplicaName> name = ParseReplicaName(entry);
    if (!name) continue;
    if (listing.replicas.empty() || listing.replicas.back().chunk_id != name->chunk_id) {
      listing.replicas.push_back(*name);
      continue;
    }
    ReplicaName& current = listing.replicas.back();
    if (std::tie(current.is_sealed, current.placement_index) <
        std::tie(name->is_sealed, name->placement_index)) {
      std::swap(current, *name);
    }
    listing.duplicates.push_back(*name);
  }
  return listing;
}

}  // namespace rackfs
