#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/remote_path.h"
#include "cli/commands/tree_copy.h"
#include "cli/exit_status.h"
#include "cli/interruption.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "client/content_digest.h"
#include "client/posix_attributes.h"
#include "client/transfer/local_file.h"
#include "client/tree/dropped_properties.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

absl::Status MakeRecursionError(const std::string& path) {
  return absl::FailedPreconditionError(path + " is a directory; -r copies directory trees");
}

absl::Status UploadSingleFile(Client& client, const std::string& local, PublishOptions target,
                              std::optional<DigestAlgorithm> digest_algorithm) {
  ProgressBar progress_bar;
  TransferOptions options = progress_bar.MakeTransferOptions();
  options.digest_algorithm = digest_algorithm;
  if (local == "-") return client.UploadFile(STDIN_FILENO, target, options).Get().status();
  const bool is_regular = fs::is_regular_file(local);
  const bool is_resumable = is_regular && fs::file_size(local) >= options.min_resumable_bytes;
  if (is_regular) {
    options.stop_token = InterceptTerminationSignals();
    SetModeAttribute(static_cast<mode_t>(fs::status(local).permissions()), target.attributes);
  }
  absl::Status status = client.UploadFile(local, target, options).Get().status();
  if (status.ok() && is_regular) WarnAboutDroppedProperties(FindDroppedProperties(local));
  if (!is_resumable || !(IsRetryable(status) || absl::IsCancelled(status))) return status;
  return AddHint(status, absl::StrFormat("the same command resumes a partial upload, and `rackfs "
                                         "uploads abort %s` frees its space",
                                         QuoteShellWord(target.path)));
}

absl::Status RunPut(Client& client, const std::string& local, const std::string& path,
                    const CopyFlags& flags, const TreeTransferOptions& options) {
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
    RETURN_IF_ERROR(flags.CheckRepeatable(local, path, destination));
    status =
        RunTreeCopy(client, UploadTree, local, destination, options, flags.FormatCommand("put"));
  } else {
    RETURN_IF_ERROR(flags.CheckSingleFileOptions(local));
    status = UploadSingleFile(client, local, {destination, flags.overwrite, options.create_parents},
                              options.digest_algorithm);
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
    RETURN_IF_ERROR(flags.CheckSingleFileOptions(local));
    return DownloadToDescriptor(client, source, STDOUT_FILENO);
  }
  const std::string path = source.substr(0, source.size() - (source.ends_with("/.") ? 1 : 0));
  const std::string destination = local.ends_with('/') || fs::is_directory(local)
                                      ? AppendPathComponent(local, GetBaseName(source))
                                      : local;
  ASSIGN_OR_RETURN(const FileInfo file, client.GetFileInfo(path).Get());
  if (!file.is_directory) {
    RETURN_IF_ERROR(flags.CheckSingleFileOptions(path));
    return DownloadSingleFile(client, path, destination, flags.overwrite);
  }
  if (!flags.is_recursive) return MakeRecursionError(path);
  RETURN_IF_ERROR(flags.CheckRepeatable(source, local, destination));
  if (flags.delete_extraneous && destination != local && fs::is_symlink(destination)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "%s is a symbolic link, which --delete does not follow; to use its target, copy SOURCE/. "
        "to it",
        destination));
  }
  return RunTreeCopy(client, DownloadTree, path, destination, flags.MakeTreeOptions(),
                     flags.FormatCommand("get"));
}

void AddPutCommand(Command& root) {
  Command& command = root.AddCommand("put", "Store a local file or directory tree");
  const auto& local = command.AddArgument("LOCAL", "Local path, or - for standard input");
  const auto& path = command.AddArgument("PATH", "New file, or the directory to store it in");
  const CopyFlags flags(command);
  const auto& create_parents = command.AddFlag("-p,--parents", "Create missing directories");
  const auto& dereference =
      command.AddFlag("-L,--dereference", "With -r, store the files that symbolic links name");
  const auto& digest_name = command.AddOption(
      "--digest", "NAME", "Store the md5, sha1, sha256 or sha512 digest of each file");
  SetTransferAction(command,
                    [&, flags](Client& client, uint64_t /*max_bytes_per_second*/) -> absl::Status {
                      TreeTransferOptions options = flags.MakeTreeOptions();
                      options.create_parents = create_parents;
                      options.dereference = dereference;
                      if (digest_name) {
                        ASSIGN_OR_RETURN(options.digest_algorithm, ParseDigestName(*digest_name));
                      }
                      return RunPut(client, local, path, flags, options);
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
