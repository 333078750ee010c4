#include "paxos/storage/storage_layout.h"

#include "common/status.h"
#include "runtime/file_utilities.h"

namespace rackfs::paxos {
namespace {

// Covers the manifest and the log segments.
constexpr uint32_t kFormatVersion = 1;
constexpr const char* kManifestPath = "paxos/manifest";

}  // namespace

std::string GetSegmentPath(uint64_t file_id) {
  return absl::StrFormat("%s/%016x.log", kDirectoryPath, file_id);
}

std::string GetSnapshotPath(uint64_t file_id) {
  return absl::StrFormat("%s/%016x.snapshot", kDirectoryPath, file_id);
}

Task<absl::StatusOr<std::vector<std::string>>> ListDataFiles(Disk& disk) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await disk.ListDirectory(kDirectoryPath));
  std::vector<std::string> paths;
  for (const DirectoryEntry& entry : entries) {
    if (entry.name.ends_with(".log") || entry.name.ends_with(".snapshot")) {
      paths.push_back(absl::StrFormat("%s/%s", kDirectoryPath, entry.name));
    }
  }
  co_return paths;
}

Task<absl::Status> MoveSupersededState(Disk& disk, uint64_t restore_epoch) {
  const std::string parent = absl::StrFormat("superseded-%d", restore_epoch);
  const std::string directory = absl::StrFormat("%s/%s", parent, kDirectoryPath);
  CO_RETURN_IF_ERROR(co_await disk.CreateDirectory(parent));
  CO_RETURN_IF_ERROR(co_await disk.CreateDirectory(directory));
  CO_ASSIGN_OR_RETURN(const auto entries, co_await disk.ListDirectory(kDirectoryPath));
  for (const DirectoryEntry& entry : entries) {
    const std::string path = absl::StrFormat("%s/%s", kDirectoryPath, entry.name);
    if (path == kReservePath) continue;
    CO_RETURN_IF_ERROR(co_await disk.RenameFile(path, absl::StrFormat("%s/%s", parent, path)));
  }
  for (const std::string& path : {directory, parent, std::string(".")}) {
    CO_RETURN_IF_ERROR(co_await disk.SyncDirectory(path));
  }
  co_return co_await disk.SyncDirectory(kDirectoryPath);
}

Task<absl::Status> WriteManifest(Disk& disk, Manifest manifest) {
  wire::Manifest encoded;
  encoded.set_format_version(kFormatVersion);
  encoded.set_cluster_id(manifest.cluster_id);
  encoded.set_member_name(manifest.member_name);
  *encoded.mutable_promised_ballot() = Encode(manifest.promised_ballot);
  if (manifest.snapshot_file_id) encoded.set_snapshot_file_id(*manifest.snapshot_file_id);
  for (const Manifest::Segment& segment : manifest.segments) {
    wire::Manifest::Segment& encoded_segment = *encoded.add_segments();
    encoded_segment.set_file_id(segment.file_id);
    if (segment.length) encoded_segment.set_length(*segment.length);
  }
  CO_RETURN_IF_ERROR(co_await disk.SyncDirectory(kDirectoryPath));
  co_return co_await WriteChecksummedFile(disk, kManifestPath, encoded.SerializeAsString());
}

Task<absl::StatusOr<Manifest>> ReadManifest(Disk& disk) {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await ReadChecksummedFile(disk, kManifestPath));
  wire::Manifest encoded;
  if (!encoded.ParseFromString(bytes) || encoded.format_version() != kFormatVersion) {
    co_return absl::UnimplementedError(
        absl::StrFormat("unknown format version: path=%s expected=%d actual=%d", kManifestPath,
                        kFormatVersion, encoded.format_version()));
  }
  Manifest manifest{.cluster_id = encoded.cluster_id(),
                    .member_name = encoded.member_name(),
                    .promised_ballot = Decode(encoded.promised_ballot())};
  if (encoded.has_snapshot_file_id()) manifest.snapshot_file_id = encoded.snapshot_file_id();
  for (const wire::Manifest::Segment& segment : encoded.segments()) {
    manifest.segments.push_back({.file_id = segment.file_id()});
    if (segment.has_length()) manifest.segments.back().length = segment.length();
  }
  co_return manifest;
}

}  // namespace rackfs::paxos
