#include "chunkserver/replica/disk_audit.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <optional>

#include "chunkserver/disk/disk_identity.h"
#include "chunkserver/replica/replica_format.h"
#include "chunkserver/replica/replica_inspector.h"

namespace rackfs {
namespace {

// A seal and a repair each rename a replica once.
constexpr int kMaxOpenAttemptCount = 3;

// The sectors of a running server's append reach the device in any order.
constexpr int kTailReadCount = 3;
constexpr Duration kTailReadInterval = 100ms;

// The duplicates of a chunk follow its replica.
Task<absl::StatusOr<std::vector<ReplicaName>>> ListReplicaNames(Disk& disk) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await disk.ListDirectory(kReplicaDirectory));
  const ReplicaListing listing = ParseReplicaDirectory(entries);
  std::vector<ReplicaName> names;
  std::ranges::merge(listing.replicas, listing.duplicates, std::back_inserter(names), {},
                     &ReplicaName::chunk_id, &ReplicaName::chunk_id);
  co_return names;
}

Task<absl::StatusOr<ReplicaName>> FindReplicaName(Disk& disk, ChunkId chunk_id) {
  CO_ASSIGN_OR_RETURN(const std::vector<ReplicaName> names, co_await ListReplicaNames(disk));
  const auto name = std::ranges::find(names, chunk_id, &ReplicaName::chunk_id);
  if (name != names.end()) co_return *name;
  co_return absl::NotFoundError(absl::StrFormat("no such replica: chunk_id=%016x", chunk_id));
}

// The scan of an unsealed file takes a destroyed last header for the end of the file. Returns true
// if the last record is followed by anything but a fill, an index, or a record that is newer than
// the scan. An append that a power cut has interrupted can leave the same bytes, and so can the
// zero padding of release 0.2.0 until the replica is sealed.
Task<absl::StatusOr<bool>> HasHeaderlessData(const ReplicaFile& replica) {
  Device& device = replica.device;
  const uint64_t offset = replica.index.GetFileEnd();
  for (int attempt = 1;; ++attempt) {
    CO_ASSIGN_OR_RETURN(
        const Buffer sectors,
        co_await device.ReadSectors(*replica.file, offset, kSectorBytes + kMaxFrameBytes,
                                    IoPriority::kBackground));
    const std::string_view bytes = sectors.GetView();
    if (bytes.find_first_not_of(kFillByte) == std::string_view::npos ||
        StartsRecordOrIndex(replica.chunk_id, offset, bytes.substr(0, kSectorBytes))) {
      co_return false;
    }
    if (attempt == kTailReadCount) co_return true;
    co_await device.GetRuntime().Sleep(kTailReadInterval);
  }
}

// Follows the file if a server renames it, and updates `name`, which must outlive the call.
Task<absl::StatusOr<std::shared_ptr<ReplicaFile>>> LoadCurrentReplica(Device& device,
                                                                      ReplicaName& name) {
  auto replica = co_await LoadReplica(device, name);
  for (int attempt = 1; attempt < kMaxOpenAttemptCount && absl::IsNotFound(replica.status());
       ++attempt) {
    CO_ASSIGN_OR_RETURN(name, co_await FindReplicaName(device.GetDisk(), name.chunk_id));
    replica = co_await LoadReplica(device, name);
  }
  co_return replica;
}

// Audits the first `length` bytes, by default all.
Task<absl::StatusOr<ReplicaAudit>> AuditFile(Device& device, ReplicaName name,
                                             std::optional<uint64_t> length) {
  CO_ASSIGN_OR_RETURN(auto replica, co_await LoadCurrentReplica(device, name));
  uint64_t replica_length = replica->length;
  CO_ASSIGN_OR_RETURN(Inspection inspection,
                      co_await InspectReplica(*replica, 0, length.value_or(replica_length), {}));
  for (int attempt = 1; attempt < kTailReadCount && !name.is_sealed && !length; ++attempt) {
    if (inspection.damaged_ranges.empty() && !inspection.has_damaged_metadata) break;
    co_await device.GetRuntime().Sleep(kTailReadInterval);
    CO_ASSIGN_OR_RETURN(replica, co_await LoadCurrentReplica(device, name));
    // The records that have been appended since the first scan can be incomplete in turn.
    replica_length = name.is_sealed ? replica->length : std::min(replica_length, replica->length);
    CO_ASSIGN_OR_RETURN(inspection, co_await InspectReplica(*replica, 0, replica_length, {}));
  }
  if (!name.is_sealed && !length) {
    CO_ASSIGN_OR_RETURN(const bool has_headerless_data, co_await HasHeaderlessData(*replica));
    inspection.has_damaged_metadata |= has_headerless_data;
  }
  co_return ReplicaAudit{.chunk_id = name.chunk_id,
                         .path = name.FormatPath(),
                         .is_sealed = name.is_sealed,
                         .length = replica_length,
                         .crc32c = inspection.crc32c,
                         .damaged_ranges = std::move(inspection.damaged_ranges),
                         .has_damaged_metadata = inspection.has_damaged_metadata};
}

}  // namespace

Task<absl::StatusOr<DiskAudit>> AuditDisk(Runtime& runtime, Disk& disk) {
  Device device(runtime, disk);
  CO_ASSIGN_OR_RETURN(const proto::DiskIdentity identity, co_await ReadDiskIdentity(disk));
  CO_ASSIGN_OR_RETURN(const std::vector<ReplicaName> names, co_await ListReplicaNames(disk));
  DiskAudit audit{.disk_id = identity.disk_id()};
  for (const ReplicaName& name : names) {
    absl::StatusOr<ReplicaAudit> replica = co_await AuditFile(device, name, std::nullopt);
    if (absl::IsNotFound(replica.status())) continue;
    CO_RETURN_IF_ERROR(replica.status());
    audit.replicas.push_back(*std::move(replica));
  }
  co_return audit;
}

Task<absl::StatusOr<ReplicaAudit>> AuditReplica(Runtime& runtime, Disk& disk, ChunkId chunk_id,
                                                uint64_t length) {
  Device device(runtime, disk);
  CO_ASSIGN_OR_RETURN(const ReplicaName name, co_await FindReplicaName(disk, chunk_id));
  co_return co_await AuditFile(device, name, length);
}

}  // namespace rackfs
