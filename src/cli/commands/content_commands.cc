#include <unistd.h>

#include <filesystem>
#include <set>

#include <absl/strings/str_cat.h>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/exit_status.h"
#include "cli/output.h"
#include "cli/progress_bar.h"
#include "client/transfer/local_file.h"
#include "client/transfer/upload.h"
#include "common/constants.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

// An attempt is repeated only if another client has removed the file during it.
constexpr int kMaxRecordAttemptCount = 100;

// Passes the whole input to `store_input`. After a retryable error the input can be read again.
absl::Status StoreAtomicInput(const std::string& local,
                              const std::function<absl::Status(const Buffer&)>& store_input) {
  ASSIGN_OR_RETURN(const FileDescriptor input, OpenLocalInput(local));
  const LocalFile file(input.GetValue(), local == "-" ? "standard input" : local);
  ASSIGN_OR_RETURN(const struct stat attributes, file.GetAttributes());
  ASSIGN_OR_RETURN(const Buffer data, file.ReadBytes(kMaxAtomicWriteBytes + 1, std::nullopt));
  if (data.size() > kMaxAtomicWriteBytes) {
    return absl::InvalidArgumentError(absl::StrCat("the input exceeds ",
                                                   FormatSize(kMaxAtomicWriteBytes),
                                                   ", the limit of one record or atomic write"));
  }
  const absl::Status status = store_input(data);
  const bool is_rewound = IsRetryable(status) && S_ISREG(attributes.st_mode) &&
                          lseek(input.GetValue(), -static_cast<off_t>(data.size()), SEEK_CUR) >= 0;
  return is_rewound ? status : MarkInputConsumed(status, file.GetName());
}

absl::Status StreamInput(Client& client, const FileDescriptor& input, const FileWriter& writer) {
  ProgressBar progress_bar;
  return client.UploadFile(input.GetValue(), writer, progress_bar.MakeTransferOptions())
      .Get()
      .status();
}

// A missing file is created together with its first record, so that a refusal has no effect.
absl::StatusOr<uint64_t> AppendRecordOrCreateFile(Client& client, const std::string& path,
                                                  const Buffer& record) {
  for (int attempt = 0; attempt < kMaxRecordAttemptCount; ++attempt) {
    absl::Status status = client.GetFileInfo(path).Get().status();
    if (absl::IsNotFound(status)) {
      status = client.WriteFile({.path = path}, record).Get().status();
      if (status.ok()) return 0;
    }
    if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
    absl::StatusOr<uint64_t> offset = client.AppendRecord(path, record).Get();
    if (!absl::IsNotFound(offset.status())) return offset;
  }
  return absl::UnavailableError(absl::StrCat("other clients keep removing ", path,
                                             ": attempt_count=", kMaxRecordAttemptCount));
}

absl::Status AppendRecord(Client& client, const std::string& path, const Buffer& record) {
  if (record.empty())
    return absl::InvalidArgumentError("the input is empty; a record needs 1 byte");
  ASSIGN_OR_RETURN(const uint64_t offset, AppendRecordOrCreateFile(client, path, record));
  PrintLine(absl::StrCat(offset));
  return absl::OkStatus();
}

void AddAppendCommand(Command& root) {
  Command& command = root.AddCommand("append", "Append to a file, which is created if missing");
  const auto& local = command.AddArgument("LOCAL", "Local file, or - for standard input");
  const auto& path = command.AddArgument("PATH", "File");
  const auto& is_record = command.AddFlag(
      "--record", "Append atomically, concurrently with other writers, and print the offset");
  SetTransferAction(command, [&](Client& client, uint64_t max_bytes_per_second) -> absl::Status {
    if (is_record && max_bytes_per_second > 0) {
      return absl::InvalidArgumentError("a record is sent in one step; omit --bwlimit or --record");
    }
    if (is_record) {
      return StoreAtomicInput(
          local, [&](const Buffer& record) { return AppendRecord(client, path, record); });
    }
    ASSIGN_OR_RETURN(const FileDescriptor input, OpenLocalInput(local));
    const absl::StatusOr<FileWriter> writer = client.OpenAppender(path).Get();
    if (writer.ok()) return StreamInput(client, input, *writer);
    // Closing a named pipe discards its content.
    const bool is_consumed = local != "-" && std::filesystem::is_fifo(local);
    return is_consumed ? MarkInputConsumed(writer.status(), local) : writer.status();
  });
}

void AddWriteCommand(Command& root) {
  Command& command = root.AddCommand("write", "Atomically replace a byte range of a file");
  const auto& local = command.AddArgument("LOCAL", "Local file, or - for standard input");
  const auto& path = command.AddArgument("PATH", "Existing file");
  const auto& offset = command.AddSizeOption("--offset", "First byte to replace");
  command.RequireOption("--offset");
  const auto& is_non_atomic =
      command.AddFlag("--non-atomic", "Write in several steps, which allows more than 64MiB");
  SetTransferAction(command, [&](Client& client, uint64_t max_bytes_per_second) -> absl::Status {
    if (is_non_atomic) {
      ASSIGN_OR_RETURN(const FileDescriptor input, OpenLocalInput(local));
      return StreamInput(client, input, client.OpenWriterAt(path, *offset));
    }
    if (max_bytes_per_second > 0) {
      return absl::InvalidArgumentError(
          "an atomic write is sent in one step; --bwlimit requires --non-atomic");
    }
    return StoreAtomicInput(local, [&](const Buffer& data) {
      return client.WriteAt(path, *offset, data).Get().status();
    });
  });
}

void AddTruncateCommand(Command& root) {
  Command& command = root.AddCommand("truncate", "Shrink a file, or extend it with zeros");
  const auto& path = command.AddArgument("PATH", "File");
  const auto& size = command.AddSizeOption("--size", "New size");
  command.RequireOption("--size");
  SetClientAction(command,
                  [&](Client& client) { return client.Truncate(path, *size).Get().status(); });
}

// The masters learn of damage only from a read or a scrub, so a concatenation, which moves no data,
// could replace a readable `destination` with an unreadable file.
absl::Status CheckReplacementIsReadable(Client& client, std::set<std::string> source_paths,
                                        const std::string& destination) {
  const absl::Status status = client.GetFileInfo(destination).Get().status();
  if (!status.ok()) return absl::IsNotFound(status) ? absl::OkStatus() : status;
  source_paths.erase(destination);
  for (const std::string& path : source_paths) {
    ASSIGN_OR_RETURN(const FileCheck check, client.CheckFile(path, {.verify_data = true}).Get());
    if (check.lost_ranges.empty()) continue;
    return absl::DataLossError(absl::StrFormat("cannot read the source %s: offset=%d", path,
                                               check.lost_ranges.front().offset));
  }
  return absl::OkStatus();
}

void AddConcatCommand(Command& root) {
  Command& command = root.AddCommand("concat", "Join files into a new file without copying data");
  const auto& paths = command.AddArguments("PATH", "The source files in order, then the new file");
  const auto& overwrite = command.AddFlag("--overwrite", "Replace an existing file");
  SetClientAction(command, [&](Client& client) -> absl::Status {
    if (paths.size() < 2) return absl::InvalidArgumentError("expected SOURCE... DESTINATION");
    if (overwrite) {
      RETURN_IF_ERROR(
          CheckReplacementIsReadable(client, {paths.begin(), paths.end() - 1}, paths.back()));
    }
    std::vector<ConcatenationSource> sources;
    for (const std::string& path : std::span(paths).first(paths.size() - 1)) {
      sources.push_back({.file = path});
    }
    return SuggestOverwrite(client.Concatenate(sources, {paths.back(), overwrite}).Get().status());
  });
}

}  // namespace

void AddContentCommands(Command& root) {
  AddAppendCommand(root);
  AddWriteCommand(root);
  AddTruncateCommand(root);
  AddConcatCommand(root);
}

}  // namespace rackfs
