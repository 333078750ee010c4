#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <optional>

#include "common/constants.h"
#include "common/status.h"
#include "peer_clients.h"
#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

constexpr uint64_t kCallBytes = 4 * kMiB;

absl::Status CheckCall(bool has_succeeded, const GeneratedFile& file) {
  if (has_succeeded) return absl::OkStatus();
  return absl::InternalError(
      absl::StrFormat("file operation failed or was short: name=%s errno=%d", file.name, errno));
}

class PosixClient : public StorageClient {
 public:
  explicit PosixClient(std::filesystem::path directory) : directory_(std::move(directory)) {}

  absl::Status WriteFile(const GeneratedFile& file) override {
    const FileDescriptor output = CreateFile(file);
    for (uint64_t offset = 0; offset < file.size; offset += kCallBytes) {
      RETURN_IF_ERROR(WriteAt(output, file, offset, std::min(kCallBytes, file.size - offset)));
    }
    return CheckCall(fsync(output.GetValue()) == 0, file);
  }

  absl::Status ReadFile(const GeneratedFile& file) override {
    const FileDescriptor input = OpenFile(file, O_RDONLY);
    for (uint64_t offset = 0; offset < file.size; offset += kCallBytes) {
      RETURN_IF_ERROR(VerifyAt(input, file, offset, std::min(kCallBytes, file.size - offset)));
    }
    return absl::OkStatus();
  }

  absl::Status StatFile(const GeneratedFile& file) override {
    struct stat attributes = {};
    RETURN_IF_ERROR(CheckCall(stat((directory_ / file.name).c_str(), &attributes) == 0, file));
    return file.VerifySize(attributes.st_size);
  }

  absl::Status AppendRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    if (!descriptor_) descriptor_.emplace(CreateFile(file));
    RETURN_IF_ERROR(WriteAt(*descriptor_, file, offset, length));
    return CheckCall(fsync(descriptor_->GetValue()) == 0, file);
  }

  absl::Status ReadRange(const GeneratedFile& file, uint64_t offset, size_t length) override {
    if (!descriptor_) descriptor_.emplace(OpenFile(file, O_RDONLY));
    return VerifyAt(*descriptor_, file, offset, length);
  }

 private:
  FileDescriptor OpenFile(const GeneratedFile& file, int flags) const {
    return FileDescriptor(open((directory_ / file.name).c_str(), flags | O_CLOEXEC, 0644));
  }

  // All files that one client creates are in one directory.
  FileDescriptor CreateFile(const GeneratedFile& file) {
    if (!std::exchange(has_directory_, true)) {
      mkdir((directory_ / file.name).parent_path().c_str(), 0755);
    }
    return OpenFile(file, O_WRONLY | O_CREAT);
  }

  static absl::Status WriteAt(const FileDescriptor& output, const GeneratedFile& file,
                              uint64_t offset, size_t length) {
    const Buffer data = file.GenerateBytes(offset, length);
    return CheckCall(std::cmp_equal(pwrite(output.GetValue(), data.data(), length, offset), length),
                     file);
  }

  static absl::Status VerifyAt(const FileDescriptor& input, const GeneratedFile& file,
                               uint64_t offset, size_t length) {
    const Buffer data = Buffer::Allocate(length);
    RETURN_IF_ERROR(CheckCall(
        std::cmp_equal(pread(input.GetValue(), data.data(), length, offset), length), file));
    return file.VerifyBytes(offset, data.GetView());
  }

  const std::filesystem::path directory_;
  bool has_directory_ = false;
  std::optional<FileDescriptor> descriptor_;
};

}  // namespace

ClientResult CreatePosixClient(const std::string& directory) {
  return std::make_unique<PosixClient>(directory);
}

}  // namespace rackfs
