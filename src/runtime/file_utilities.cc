#include "runtime/file_utilities.h"

#include <filesystem>

#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr size_t kChecksumBytes = 9;

std::string FormatChecksumLine(std::string_view content) {
  return absl::StrFormat("%08x\n", ComputeCrc32c(content));
}

}  // namespace

Task<absl::Status> WriteChecksummedFile(Disk& disk, std::string path, std::string content) {
  const std::string temporary_path = path + ".tmp";
  CO_ASSIGN_OR_RETURN(
      const std::shared_ptr<File> file,
      co_await disk.OpenFile(temporary_path, {.mode = OpenMode::kCreateOrTruncate}));
  CO_RETURN_IF_ERROR(
      co_await file->Write(0, {Buffer::CopyFrom(FormatChecksumLine(content) + content)}));
  CO_RETURN_IF_ERROR(co_await file->Sync());
  CO_RETURN_IF_ERROR(co_await disk.RenameFile(temporary_path, path));
  const std::string directory = std::filesystem::path(path).parent_path();
  co_return co_await disk.SyncDirectory(directory.empty() ? "." : directory);
}

Task<absl::StatusOr<std::string>> ReadChecksummedFile(Disk& disk, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await disk.OpenFile(path, {}));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->GetSize());
  CO_ASSIGN_OR_RETURN(const Buffer buffer, co_await file->Read(0, size));
  const std::string_view bytes = buffer.GetView();
  if (bytes.size() < kChecksumBytes ||
      !bytes.starts_with(FormatChecksumLine(bytes.substr(kChecksumBytes)))) {
    co_return absl::DataLossError(absl::StrFormat("checksum mismatch: path=%s", path));
  }
  co_return std::string(bytes.substr(kChecksumBytes));
}

}  // namespace rackfs
