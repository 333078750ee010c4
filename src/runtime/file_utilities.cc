#include "runtime/file_utilities.h"

#include <climits>
#include <filesystem>

#include "common/crc32c.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr size_t kChecksumBytes = 9;

// Up to this length CRC32C has a Hamming distance of 6, so up to four flipped bits are never taken
// for one.
constexpr size_t kMaxRecoverableBytes = 512;

std::string FormatChecksumLine(std::string_view content) {
  return absl::StrFormat("%08x\n", ComputeCrc32c(content));
}

// Bypasses the page cache, which would hide damage on the device.
Task<absl::StatusOr<std::string>> ReadWholeFile(Disk& disk, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                      co_await disk.OpenFile(std::move(path), {.use_direct_io = true}));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->GetSize());
  const uint64_t aligned_size = (size / Buffer::kAlignment + 1) * Buffer::kAlignment;
  CO_ASSIGN_OR_RETURN(const Buffer buffer, co_await file->Read(0, aligned_size));
  co_return std::string(buffer.GetView());
}

absl::StatusOr<std::string> VerifyContent(const std::string& path, const std::string& bytes) {
  if (bytes.size() < kChecksumBytes ||
      !bytes.starts_with(FormatChecksumLine(bytes.substr(kChecksumBytes)))) {
    return absl::DataLossError(absl::StrFormat("checksum mismatch: path=%s", path));
  }
  return bytes.substr(kChecksumBytes);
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
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await ReadWholeFile(disk, path));
  co_return VerifyContent(path, bytes);
}

Task<absl::StatusOr<std::string>> RecoverChecksummedFile(Disk& disk, std::string path) {
  CO_ASSIGN_OR_RETURN(const std::string bytes, co_await ReadWholeFile(disk, path));
  absl::StatusOr<std::string> content = VerifyContent(path, bytes);
  if (bytes.size() > kMaxRecoverableBytes) co_return content;
  for (size_t bit = 0; bit < bytes.size() * CHAR_BIT && !content.ok(); ++bit) {
    std::string candidate = bytes;
    char& byte = candidate[bit / CHAR_BIT];
    byte = static_cast<char>(byte ^ (1 << (bit % CHAR_BIT)));
    content = VerifyContent(path, candidate);
  }
  co_return content;
}

}  // namespace rackfs
