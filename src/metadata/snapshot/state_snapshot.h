#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "metadata/tables.h"
#include "paxos/state_machine.h"

// The snapshot format of the replicated state. The first byte of a record is its RecordKind.
namespace rackfs::metadata {

// The highest known version. The version of a snapshot is the feature level of its state.
inline constexpr uint32_t kSnapshotFormatVersion = kMaxFeatureLevel;

enum class RecordKind : char {
  // A proto::MetadataRecord. The header comes first, then teams, sessions, segments and inodes.
  kMetadata = 'M',
  // A record of the ClusterState. These precede the last record.
  kCluster = 'C',
};

std::unique_ptr<SnapshotReader> CreateSnapshotReader(Tables& tables);

// Install() passes the new tables to `install`. Whatever that leaves in the pointer is destroyed
// with the loader.
std::unique_ptr<SnapshotLoader> CreateSnapshotLoader(
    std::function<void(std::unique_ptr<Tables>&)> install);

}  // namespace rackfs::metadata
