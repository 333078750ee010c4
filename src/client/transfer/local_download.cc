// Client::DownloadFile().

#include <sys/stat.h>

#include <cerrno>

#include "client/transfer/blocking_executor.h"
#include "client/transfer/download.h"
#include "client/transfer/local_file.h"
#include "client/transfer/local_partial_file.h"
#include "client/transfer/path_transfers.h"
#include "client/transfer/pipe_writer.h"

namespace rackfs {
namespace {

absl::Status CheckDestination(const std::string& path, bool overwrite) {
  struct stat attributes = {};
  if (lstat(path.c_str(), &attributes) != 0) {
    return errno == ENOENT ? absl::OkStatus() : MakeLocalError("cannot stat", path);
  }
  if (S_ISDIR(attributes.st_mode)) {
    errno = EISDIR;
  } else if (!overwrite) {
    errno = EEXIST;
  } else if (S_ISREG(attributes.st_mode) || S_ISLNK(attributes.st_mode)) {
    return absl::OkStatus();
  } else {
    return absl::FailedPreconditionError(
        absl::StrFormat("cannot replace %s, which is not a regular file", path));
  }
  return MakeLocalError("cannot create", path);
}

}  // namespace

absl::StatusOr<FileInfo> DownloadToPath(Client& client, const FileReference& source,
                                        const std::string& local_path,
                                        const DownloadOptions& options,
                                        const std::optional<ExpectedFile>& replaced_file) {
  RETURN_IF_ERROR(CheckDestination(local_path, options.overwrite));
  BlockingExecutor executor(ClientLoop::FromClient(client), options.transfer.stop_token);
  std::optional<LocalPartialFile> output(std::in_place, local_path, options.overwrite,
                                         replaced_file, options.transfer.stop_token);
  ASSIGN_OR_RETURN(FileInfo file, BlockingExecutor::RunTransfer(DownloadToFile(
                                      {executor, options.transfer}, source, *output)));
  // Frees a descriptor for the directory, since connections may have taken all others.
  output.reset();
  if (options.sync_directory) RETURN_IF_ERROR(SyncParentDirectory(local_path));
  return file;
}

Future<absl::StatusOr<FileInfo>> Client::DownloadFile(FileReference file, std::string local_path,
                                                      DownloadOptions options) {
  return loop_->StartTransfer(
      std::move(options.transfer),
      [file, local_path, overwrite = options.overwrite, sync_directory = options.sync_directory](
          Client& client, const TransferOptions& transfer) {
        std::optional<ExpectedFile> replaced_file;
        if (const auto version = overwrite ? StartChangeDetection(local_path) : std::nullopt) {
          replaced_file = {*version, /*allows_open_writers=*/true,
                           ComputeCrc32cOnTmpfs(local_path)};
        }
        return DownloadToPath(client, file, local_path, {overwrite, transfer, sync_directory},
                              replaced_file);
      });
}

Future<absl::StatusOr<FileInfo>> Client::DownloadFile(FileReference file, int descriptor,
                                                      FileRange range, TransferOptions options) {
  return loop_->StartTransfer(
      std::move(options), [=](Client& client, const TransferOptions& options) {
        const LocalFile output = LocalFile::FromDescriptor(descriptor, options.stop_token);
        output.EnlargePipeBuffer();
        PipeWriter writer(output);
        BlockingExecutor executor(ClientLoop::FromClient(client), options.stop_token);
        return BlockingExecutor::RunTransfer(
            DownloadToStream({executor, options}, file, range,
                             [&](std::string_view bytes) { return writer.WriteBytes(bytes); }));
      });
}

}  // namespace rackfs
