#include "cli/local_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include <absl/strings/str_cat.h>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {

absl::Status MakeLocalError(std::string_view operation, const std::string& path) {
  return MakeSystemError(absl::StatusCode::kInternal, errno, operation, path);
}

absl::StatusOr<FileDescriptor> OpenLocalFile(const std::string& path, int flags, mode_t mode) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!descriptor.IsValid()) return MakeLocalError("cannot open local file", path);
  return descriptor;
}

absl::StatusOr<FileDescriptor> OpenLocalInput(const std::string& path) {
  if (path == "-") return FileDescriptor(dup(STDIN_FILENO));
  if (std::error_code error; std::filesystem::is_directory(path, error)) {
    return absl::InvalidArgumentError(absl::StrCat("local path ", path, " is a directory"));
  }
  return OpenLocalFile(path, O_RDONLY);
}

absl::Status ReadLocalInput(const std::string& path,
                            const std::function<absl::Status(std::string_view)>& consume_bytes) {
  ASSIGN_OR_RETURN(const FileDescriptor input, OpenLocalInput(path));
  std::string buffer(256 * kKiB, '\0');
  while (true) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(read(input.GetValue(), buffer.data(), buffer.size()));
    if (byte_count < 0) return MakeLocalError("cannot read", path);
    if (byte_count == 0) return absl::OkStatus();
    RETURN_IF_ERROR(consume_bytes(std::string_view(buffer.data(), byte_count)));
  }
}

absl::Status WriteAllBytes(int descriptor, std::string_view bytes, const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (byte_count < 0) return MakeLocalError("cannot write to", path);
    bytes.remove_prefix(byte_count);
  }
  return absl::OkStatus();
}

absl::Status SyncParentDirectory(const std::filesystem::path& path) {
  const std::string parent = std::filesystem::absolute(path).parent_path();
  ASSIGN_OR_RETURN(const FileDescriptor directory, OpenLocalFile(parent, O_RDONLY | O_DIRECTORY));
  if (fsync(directory.GetValue()) != 0) return MakeLocalError("cannot sync", parent);
  return absl::OkStatus();
}

absl::Status ReplaceLocalFile(const std::string& path, std::string_view content, mode_t mode) {
  const std::string temporary_path = absl::StrCat(path, ".", getpid(), ".tmp");
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   OpenLocalFile(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  absl::Status status = WriteAllBytes(file.GetValue(), content, path);
  if (status.ok() &&
      (fsync(file.GetValue()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0)) {
    status = MakeLocalError("cannot write to", path);
  }
  if (status.ok()) return SyncParentDirectory(path);
  unlink(temporary_path.c_str());
  return status;
}

absl::Status CreateLocalDirectories(const std::filesystem::path& path) {
  if (path.empty() || std::filesystem::is_directory(path)) return absl::OkStatus();
  RETURN_IF_ERROR(CreateLocalDirectories(path.parent_path()));
  std::filesystem::create_directory(path);
  return SyncParentDirectory(path);
}

}  // namespace rackfs
