#include "chunkserver/repair/copy_installer.h"

namespace rackfs {

Task<absl::Status> CopyInstaller::InstallReplica(ReplicaStore::Installation installation) {
  CO_RETURN_IF_ERROR(co_await control_.WaitUntilActive());
  co_return co_await disk_.store.InstallReplica(std::move(installation),
                                                [this] { return control_.CheckActive(); });
}

Task<absl::Status> CopyInstaller::InstallCompleteReplica(proto::ChunkSummary committed,
                                                         std::string path, ReplicaName name,
                                                         uint64_t prefix_length) {
  // The checksums of the prefix are from memory, and its bytes can be many attempts old.
  if (prefix_length > 0) {
    CO_RETURN_IF_ERROR(co_await VerifyTemporaryFile(committed, path, name, prefix_length));
  }
  ReplicaStore::Installation installation{
      .temporary_path = path, .name = name, .keeps_later_bytes = committed.keeps_later_bytes()};
  const absl::Status status = co_await InstallReplica(installation);
  if (!absl::IsAlreadyExists(status)) co_return status;
  if (prefix_length == 0 || prefix_length < name.length) {
    CO_RETURN_IF_ERROR(co_await VerifyTemporaryFile(committed, path, name, name.length));
  }
  installation.kind = ReplicaStore::CopyKind::kVerified;
  co_return co_await InstallReplica(std::move(installation));
}

Task<absl::Status> CopyInstaller::VerifyTemporaryFile(proto::ChunkSummary committed,
                                                      std::string path, ReplicaName name,
                                                      uint64_t length) {
  CO_ASSIGN_OR_RETURN(const Inspection inspection,
                      co_await InspectTemporaryFile(path, name, length));
  if (!inspection.damaged_ranges.empty() || inspection.has_damaged_metadata ||
      (length == name.length && inspection.crc32c != committed.crc32c())) {
    co_return ReportDamagedWrite(path);
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<Inspection>> CopyInstaller::InspectFile(const ReplicaFile& replica,
                                                            uint64_t length) {
  return InspectReplica(replica, 0, length,
                        {.priority = {IoPriority::kRepair, deadline_},
                         .buffer_budget = &disk_.background_read_buffers,
                         .deadline = deadline_,
                         .transfer_bytes = disk_.device.GetTransferBytes()});
}

Task<absl::StatusOr<Inspection>> CopyInstaller::InspectTemporaryFile(std::string path,
                                                                     ReplicaName name,
                                                                     uint64_t length) {
  // For the read of the index, which is not scheduled by itself.
  CO_ASSIGN_OR_RETURN(IoQueue::Slot slot, co_await disk_.AdmitRepairIo(kBlockBytes, deadline_));
  const auto replica = co_await LoadReplicaFromPath(disk_.device, name, std::move(path));
  slot.reset();
  // DataLoss would mean that the sources lack a block.
  if (!replica.ok()) co_return absl::UnavailableError(replica.status().message());
  co_return co_await InspectFile(**replica, length);
}

absl::Status CopyInstaller::ReportDamagedWrite(const std::string& path) {
  disk_.monitor.GetCorruptionScore().RecordDamagedWrite();
  return absl::UnavailableError(absl::StrFormat(
      "the disk returned other bytes than were written: disk=%s path=%s", disk_.path, path));
}

}  // namespace rackfs
