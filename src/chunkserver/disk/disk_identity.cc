#include "chunkserver/disk/disk_identity.h"

#include <span>

#include "chunkserver/disk/device.h"
#include "chunkserver/disk/fence_file.h"
#include "chunkserver/replica/replica_name.h"
#include "common/status.h"
#include "runtime/file_utilities.h"

namespace rackfs {
namespace {

constexpr uint32_t kDiskFormatVersion = 1;

absl::StatusOr<proto::DiskIdentity> ParseIdentity(const std::string& bytes) {
  proto::DiskIdentity identity;
  if (!identity.ParseFromString(bytes) || identity.format_version() != kDiskFormatVersion) {
    return absl::UnimplementedError(
        absl::StrFormat("unknown disk format: expected_version=%d actual_version=%d",
                        kDiskFormatVersion, identity.format_version()));
  }
  return identity;
}

}  // namespace

Task<absl::StatusOr<proto::DiskIdentity>> ReadDiskIdentity(Disk& disk) {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await ReadChecksummedFile(disk, kIdentityPath));
  co_return ParseIdentity(bytes);
}

Task<absl::StatusOr<proto::DiskIdentity>> RecoverDiskIdentity(Disk& disk) {
  CO_ASSIGN_OR_RETURN(const std::string bytes,
                      co_await RecoverChecksummedFile(disk, kIdentityPath));
  CO_ASSIGN_OR_RETURN(proto::DiskIdentity identity, ParseIdentity(bytes));
  (co_await WriteDiskIdentity(disk, identity)).IgnoreError();
  co_return identity;
}

Task<absl::Status> WriteDiskIdentity(Disk& disk, const proto::DiskIdentity& identity) {
  return WriteChecksummedFile(disk, kIdentityPath, identity.SerializeAsString());
}

proto::DiskIdentity MakeDiskIdentity(Runtime& runtime, std::string cluster_id) {
  DiskId disk_id = 0;
  while (disk_id == 0)
    runtime.FillSecureRandom({reinterpret_cast<char*>(&disk_id), sizeof(disk_id)});
  proto::DiskIdentity identity;
  identity.set_format_version(kDiskFormatVersion);
  identity.set_disk_id(disk_id);
  identity.set_cluster_id(std::move(cluster_id));
  return identity;
}

Task<absl::StatusOr<proto::DiskIdentity>> FormatDisk(Runtime& runtime, Disk& disk,
                                                     std::string cluster_id) {
  const proto::DiskIdentity identity = MakeDiskIdentity(runtime, std::move(cluster_id));
  CO_RETURN_IF_ERROR(co_await disk.CreateDirectory(kReplicaDirectory));
  CO_RETURN_IF_ERROR(co_await FenceFile::AllocateFile(disk));
  CO_RETURN_IF_ERROR(co_await disk.SyncDirectory("."));
  CO_RETURN_IF_ERROR(co_await WriteDiskIdentity(disk, identity));
  co_return identity;
}

}  // namespace rackfs
