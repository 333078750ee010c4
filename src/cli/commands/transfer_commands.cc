#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/remote_path.h"
#include "cli/commands/tree_transfer.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "client/posix_attributes.h"
#include "client/transfer/local_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kDefaultJobCount = 8;
constexpr uint64_t kMaxJobCount = 64;

// The options that put and get share.
struct CopyFlags {
  explicit CopyFlags(Command& command)
      : parent_command(command),
        is_recursive(command.AddFlag("-r,--recursive", "Copy a directory tree")),
        overwrite(command.AddFlag("--overwrite", "Replace existing files")),
        job_count(command.AddCountOption("-j,--jobs", "Large files to copy at once (default 8)")) {}

  TreeTransfer MakeTreeTransfer(const std::string& local, const std::string& remote) const {
    return {
        .local_directory = local,
        .remote_directory = remote,
        .overwrite = overwrite,
        .job_count = std::clamp<uint64_t>(job_count.value_or(kDefaultJobCount), 1, kMaxJobCount),
        .given_options = parent_command.FormatGivenOptions()};
  }

  const Command& parent_command;
  const bool& is_recursive;
  const bool& overwrite;
  const std::optional<uint64_t>& job_count;
};

absl::Status MakeRecursionError(const std::string& path) {
  return absl::FailedPreconditionError(path + " is a directory; -r copies directory trees");
}

absl::Status UploadSingleFile(Client& client, const std::string& local, PublishOptions target) {
  ProgressBar progress_bar;
  TransferOptions options = progress_bar.MakeTransferOptions();
  if (local == "-") return client.UploadFile(STDIN_FILENO, target, options).Get().status();
  const bool is_regular = fs::is_regular_file(local);
  const bool is_resumable = is_regular && fs::file_size(local) >= options.min_resumable_bytes;
  if (is_regular) {
    options.stop_token = InterceptTerminationSignals();
    SetModeAttribute(static_cast<mode_t>(fs::status(local).permissions()), target.attributes);
  }
  absl::Status status = client.UploadFile(local, target, options).Get().status();
  if (!is_resumable || !(IsRetryable(status) || absl::IsCancelled(status))) return status;
  return AddHint(status, absl::StrFormat("the same command resumes a partial upload, and `rackfs "
                                         "uploads abort %s` frees its space",
                                         QuoteShellWord(target.path)));
}

absl::Status RunPut(Client& client, const std::string& local, const std::string& path,
                    const CopyFlags& flags, bool create_parents, bool dereference) {
  if (local != "-" && access(local.c_str(), R_OK) != 0) {
    return MakeLocalError("cannot read local file", local);
  }
  ASSIGN_OR_RETURN(const std::string destination, ResolveDestination(client, local, path));
  absl::Status status;
  if (local == "-" && destination != path) {
    return absl::InvalidArgumentError(path + " is a directory; standard input needs a file name");
  }
  if (local != "-" && fs::is_directory(local)) {
    if (!flags.is_recursive) return MakeRecursionError(local);
    TreeTransfer transfer = flags.MakeTreeTransfer(local, destination);
    transfer.create_parents = create_parents;
    transfer.dereference = dereference;
    status = UploadTree(client, transfer);
  } else {
    status = UploadSingleFile(client, local, {destination, flags.overwrite, create_parents});
  }
  if (absl::IsNotFound(status)) return AddHint(status, "--parents creates missing directories");
  return SuggestOverwrite(status);
}

absl::Status DownloadToDescriptor(Client& client, const std::string& path, int descriptor,
                                  FileRange range = {}) {
  return client.DownloadFile(path, descriptor, range).Get().status();
}

absl::Status DownloadSingleFile(Client& client, const std::string& path, const std::string& local,
                                bool overwrite) {
  // A device or a named pipe is written to, not replaced.
  if (fs::is_other(local)) {
    ASSIGN_OR_RETURN(const FileDescriptor output, OpenLocalFile(local, O_WRONLY));
    RETURN_IF_ERROR(DownloadToDescriptor(client, path, output.GetValue()));
    // A block device reports write errors only now. Other kinds cannot be synced.
    if (fsync(output.GetValue()) == 0 || errno == EINVAL || errno == EROFS) return absl::OkStatus();
    return MakeLocalError("cannot sync", local);
  }
  ProgressBar progress_bar;
  DownloadOptions options = {overwrite, progress_bar.MakeTransferOptions()};
  options.transfer.stop_token = InterceptTerminationSignals();
  return SuggestOverwrite(client.DownloadFile(path, local, options).Get().status());
}

absl::Status RunGet(Client& client, const std::string& source, const std::string& local,
                    const CopyFlags& flags) {
  if (local == "-" || local == "/dev/stdout") {
    return DownloadToDescriptor(client, source, STDOUT_FILENO);
  }
  const std::string path = source.substr(0, source.size() - (source.ends_with("/.") ? 1 : 0));
  const std::string destination = local.ends_with('/') || fs::is_directory(local)
                                      ? AppendPathComponent(local, GetBaseName(source))
                                      : local;
  ASSIGN_OR_RETURN(const FileInfo file, client.GetFileInfo(path).Get());
  if (!file.is_directory) return DownloadSingleFile(client, path, destination, flags.overwrite);
  if (!flags.is_recursive) return MakeRecursionError(path);
  return DownloadTree(client, flags.MakeTreeTransfer(destination, path), file);
}

void AddPutCommand(Command& root) {
  Command& command = root.AddCommand("put", "Store a local file or directory tree");
  const auto& local = command.AddArgument("LOCAL", "Local path, or - for standard input");
  const auto& path = command.AddArgument("PATH", "New file, or the directory to store it in");
  const CopyFlags flags(command);
  const auto& create_parents = command.AddFlag("-p,--parents", "Create missing directories");
  const auto& dereference =
      command.AddFlag("-L,--dereference", "With -r, store the files that symbolic links name");
  SetTransferAction(command, [&, flags](Client& client, uint64_t /*max_bytes_per_second*/) {
    return RunPut(client, local, path, flags, create_parents, dereference);
  });
}

void AddGetCommand(Command& root) {
  Command& command = root.AddCommand("get", "Retrieve a file or directory tree, verified");
  const auto& path = command.AddArgument("PATH", "File or directory");
  const auto& local = command.AddArgument("LOCAL", "Local path, or - for standard output");
  const CopyFlags flags(command);
  SetTransferAction(command, [&, flags](Client& client, uint64_t /*max_bytes_per_second*/) {
    return RunGet(client, path, local, flags);
  });
}

void AddCatCommand(Command& root) {
  Command& command = root.AddCommand("cat", "Write a file to standard output, verified");
  const auto& path = command.AddArgument("PATH", "File");
  const auto& offset = command.AddSizeOption("--offset", "First byte (default 0)");
  const auto& length = command.AddSizeOption("--length", "Maximum number of bytes");
  SetTransferAction(command, [&](Client& client, uint64_t /*max_bytes_per_second*/) {
    return DownloadToDescriptor(client, path, STDOUT_FILENO,
                                {offset.value_or(0), length.value_or(kToEndOfFile)});
  });
}

}  // namespace

void AddTransferCommands(Command& root) {
  AddPutCommand(root);
  AddGetCommand(root);
  AddCatCommand(root);
}

}  // namespace rackfs
