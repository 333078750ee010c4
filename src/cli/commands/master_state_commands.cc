#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <filesystem>

#include <nlohmann/json.hpp>

#include "cli/commands/commands.h"
#include "cli/exit_status.h"
#include "cli/node/data_directories.h"
#include "cli/node/node_runner.h"
#include "cli/node/node_setup.h"
#include "cli/output.h"
#include "client/transfer/local_file.h"
#include "common/status.h"
#include "common/units.h"
#include "master/survivor_suffix.h"
#include "metadata/lineage.h"
#include "paxos/backup/backup.h"
#include "protocol/master_methods.h"
#include "runtime/linux/linux_runtime.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

// A backup replaces its file atomically and is read at offsets, which no stream allows.
absl::Status CheckBackupPath(const fs::path& path) {
  std::error_code ignored_error;
  if (path != "-" && !fs::is_other(path, ignored_error)) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "FILE must be a regular file, and not standard input or output, a pipe or a device; use a "
      "file, and copy that: path=%s",
      path.string()));
}

// Excludes other backups to `path` until the result is closed.
absl::StatusOr<FileDescriptor> LockBackupPath(const std::string& path) {
  const std::string lock_path = path + ".lock";
  ASSIGN_OR_RETURN(FileDescriptor lock, OpenLocalFile(lock_path, O_RDWR | O_CREAT | O_NOFOLLOW));
  if (flock(lock.GetValue(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return MakeLocalError("cannot lock", lock_path);
  return absl::FailedPreconditionError("another backup to " + path + " is running");
}

// Sets the owner, mode and times of `path`. Ignores failures, since its content matters more.
void SetFileAttributes(const std::string& path, const struct stat& attributes) {
  const absl::StatusOr<FileDescriptor> file = OpenLocalFile(path, O_RDONLY | O_NOFOLLOW);
  if (!file.ok()) return;
  const std::array times = {attributes.st_atim, attributes.st_mtim};
  futimens(file->GetValue(), times.data());
  // With another owner or group, the same mode would admit other users.
  if (fchown(file->GetValue(), attributes.st_uid, attributes.st_gid) == 0) {
    fchmod(file->GetValue(), attributes.st_mode & ACCESSPERMS);
  }
  fsync(file->GetValue());
}

// Runs the procedures of paxos/backup.h for one master.
class MasterStateTool {
 public:
  explicit MasterStateTool(const NodeSetup& node)
      : data_directory_(node.config.directories.front()),
        options_{node.config.name, node.config.cluster_id, node.config.masters,
                 node.settings.master.paxos, node.settings.bandwidth.host_bandwidth},
        rpc_client_(runtime_, {node.keys.GetServerKey(), node.config.encryption}) {}
  ~MasterStateTool() { runtime_.Shutdown(); }

  absl::Status CreateBackup(const fs::path& path, Duration timeout) {
    RETURN_IF_ERROR(CheckBackupPath(path));
    // The rename would replace the link, and leave the previous backup at its target.
    if (std::error_code ignored_error; fs::is_symlink(path, ignored_error)) {
      return absl::FailedPreconditionError(path.string() +
                                           " is a symbolic link; name its target instead");
    }
    // The backup holds the names of every team's files.
    umask(S_IRWXG | S_IRWXO);
    ASSIGN_OR_RETURN(const auto output, OpenParentDirectory(path));
    ASSIGN_OR_RETURN(const FileDescriptor lock, LockBackupPath(path));
    return runtime_.RunUntilComplete(WriteBackup(*output, path, timeout));
  }

  absl::Status RestoreBackup(const fs::path& path, uint64_t min_restore_epoch) {
    RETURN_IF_ERROR(CheckBackupPath(path));
    ASSIGN_OR_RETURN(const auto input, OpenParentDirectory(path));
    ASSIGN_OR_RETURN(const auto disk, OpenDataDirectory());
    return FinishRestore(RestoreFromBackup(runtime_, *input, path.filename(), *disk, options_,
                                           metadata::BuildRestoreCommand, min_restore_epoch));
  }

  absl::Status RecoverFromSurvivor(bool allow_damage, std::optional<SuffixPolicy> policy,
                                   uint64_t min_restore_epoch) {
    RETURN_IF_ERROR(CheckMasterDirectory(data_directory_));
    ASSIGN_OR_RETURN(const auto disk, OpenDataDirectory());
    // Each chunkserver needs a connection.
    RaiseDescriptorLimit();
    const auto choose_policy = [&] {
      return FindLastKeptIndex(runtime_, rpc_client_, *disk, options_);
    };
    return FinishRestore(RestoreFromSurvivor(runtime_, *disk, options_, allow_damage,
                                             policy ? SuffixChoice(*policy) : choose_policy,
                                             metadata::BuildRestoreCommand, min_restore_epoch));
  }

  absl::Status InspectDirectory(bool is_json) {
    RETURN_IF_ERROR(CheckMasterDirectory(data_directory_));
    ASSIGN_OR_RETURN(const auto disk, OpenDataDirectory());
    ASSIGN_OR_RETURN(const MasterDirectoryInfo state,
                     RunOfflineTask(InspectMasterDirectory(runtime_, *disk, options_)));
    const Json report = {{"ballot_round", std::to_string(state.last_ballot.round)},
                         {"ballot_boot_id", FormatIdentifier(state.last_ballot.boot_id)},
                         {"last_log_index", state.last_log_index},
                         {"commit_log_index", state.commit_log_index},
                         {"is_damaged", state.is_damaged}};
    is_json ? PrintJson(report) : PrintFields(report);
    return absl::OkStatus();
  }

 private:
  Task<absl::Status> WriteBackup(Disk& output, fs::path path, Duration timeout) {
    proto::AdministrationRequest request;
    request.mutable_start_backup();
    CO_RETURN_IF_ERROR(co_await SendToLeader(request, timeout));
    struct stat previous_attributes{};
    const bool has_previous_file = stat(path.c_str(), &previous_attributes) == 0;
    const auto restore_attributes = [&](const std::string& copy_path) {
      if (has_previous_file) SetFileAttributes(path.parent_path() / copy_path, previous_attributes);
    };
    // The end of a backup releases the chunks of the previous one, so it follows the replacement.
    const BackupSteps steps = {
        .validate_backup = [&](LogIndex log_index) { return CheckBackup(log_index, timeout); },
        .finish_backup = [&](LogIndex log_index) { return ReportBackupEnd(log_index, timeout); },
        .restore_attributes = restore_attributes};
    CO_ASSIGN_OR_RETURN(
        const BackupInfo backup,
        co_await ExportBackup(runtime_, rpc_client_, options_, output, path.filename(),
                              metadata::ParseLineage, timeout, steps));
    PrintLine(absl::StrFormat("Wrote the state at log index %d (%s) to %s", backup.log_index,
                              FormatSize(backup.size_bytes), path.string()));
    co_return absl::OkStatus();
  }

  Task<absl::Status> ReportBackupEnd(LogIndex log_index, Duration timeout) {
    proto::AdministrationRequest request;
    request.mutable_finish_backup()->set_log_index(log_index);
    const absl::Status status = co_await SendToLeader(request, timeout);
    // Only FailedPrecondition undoes the replacement of the file.
    if (status.ok() || absl::IsFailedPrecondition(status)) co_return status;
    co_return MarkPartiallyApplied(
        status,
        "the file has the new state, but the masters have not confirmed it as the latest "
        "backup, so repeat the command");
  }

  // Returns FailedPrecondition if a backup that started after `log_index` has finished.
  Task<absl::Status> CheckBackup(LogIndex log_index, Duration timeout) {
    proto::AdministrationRequest request;
    request.mutable_check_backup()->set_log_index(log_index);
    co_return co_await SendToLeader(request, timeout);
  }

  // Tries the masters in turn, so `request` must be idempotent.
  Task<absl::Status> SendToLeader(proto::AdministrationRequest request, Duration timeout) {
    const std::vector<Member>& members = options_.initial_members;
    const TimePoint deadline = runtime_.GetTime() + timeout;
    std::optional<Address> leader_hint;
    for (size_t attempt = 0;; ++attempt) {
      const auto reply = co_await rpc_client_.Call(
          kAdministerMethod, leader_hint.value_or(members[attempt % members.size()].address),
          request, {.deadline = runtime_.GetTime() + 5s});
      const absl::Status& status = reply.status();
      const bool is_retryable = IsRetryable(status) || absl::IsUnknown(status);
      if (!is_retryable || runtime_.GetTime() >= deadline) co_return status;
      leader_hint = GetLeaderHint(status);
      co_await runtime_.Sleep(100ms);
    }
  }

  absl::StatusOr<std::shared_ptr<Disk>> OpenDataDirectory() {
    RETURN_IF_ERROR(CheckDirectoryOwner(data_directory_));
    return runtime_.OpenDisk(data_directory_);
  }

  absl::StatusOr<std::shared_ptr<Disk>> OpenParentDirectory(const fs::path& path) {
    return runtime_.OpenDiskWithoutLock(fs::absolute(path).parent_path());
  }

  // Converts the errors of local disks that would get the corrective action for a cluster.
  template <typename T>
  absl::StatusOr<T> RunOfflineTask(Task<absl::StatusOr<T>> task) {
    absl::StatusOr<T> result = runtime_.RunUntilComplete(std::move(task));
    const absl::Status& status = result.status();
    if (!IsRetryable(status) && GetReason(status) != ErrorReason::kNoSpace) return result;
    return absl::FailedPreconditionError(
        absl::StrFormat("%s data_directory=%s", status.message(), data_directory_));
  }

  absl::Status FinishRestore(Task<absl::StatusOr<uint64_t>> restore) {
    RETURN_IF_ERROR(RunOfflineTask(std::move(restore)).status());
    PrintLine(options_.name + " now holds the state of a new master group. Next:");
    PrintLine("  1. Stop the other masters, empty their data directories and run `rackfs format`.");
    PrintLine("  2. Start all masters.");
    PrintLine("  3. Check the files, then run `rackfs accept-restore`.");
    return absl::OkStatus();
  }

  const std::string data_directory_;
  const PaxosOptions options_;
  LinuxRuntime runtime_;
  RpcClient rpc_client_;
};

const std::optional<uint64_t>& AddMinEpochOption(Command& command) {
  return command.AddCountOption("--min-restore-epoch",
                                "Give up a later restore; `accept-restore` names the value");
}

absl::StatusOr<std::optional<SuffixPolicy>> ParseSuffixPolicy(
    const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  if (*text == "keep") return SuffixPolicy::kKeep;
  if (*text == "discard") return SuffixPolicy::kDiscard;
  return absl::InvalidArgumentError(
      absl::StrFormat("--uncommitted: expected keep or discard, got \"%s\"", *text));
}

void SetToolAction(Command& command, std::function<absl::Status(MasterStateTool&)> action) {
  const auto& config_path = command.AddConfigOption("Configuration file of a master; required");
  command.SetAction([&config_path, action = std::move(action)]() -> absl::Status {
    ASSIGN_OR_RETURN(const NodeSetup node, LoadNodeSetup(NodeRole::kMaster, config_path));
    MasterStateTool tool(node);
    return action(tool);
  });
}

}  // namespace

void AddMasterStateCommands(Command& root) {
  Command& group = root.AddCommand("master-state", "Back up or restore the state of the masters");

  Command& backup = group.AddCommand("backup", "Write the state of the running masters to a file");
  const auto& output_path = backup.AddArgument("FILE", "New file, or an earlier backup to replace");
  const auto& timeout = backup.AddTimeoutOption();
  SetToolAction(backup, [&](auto& tool) { return tool.CreateBackup(output_path, timeout); });

  Command& restore = group.AddCommand("restore", "Begin a new master group from a backup");
  const auto& input_path = restore.AddArgument("FILE", "Backup file");
  const auto& min_backup_epoch = AddMinEpochOption(restore);
  SetToolAction(restore, [&](auto& tool) {
    return tool.RestoreBackup(input_path, min_backup_epoch.value_or(0));
  });

  Command& inspect = group.AddCommand("inspect", "Show how recent a stopped master's state is");
  const auto& is_json = inspect.AddJsonFlag();
  SetToolAction(inspect, [&](auto& tool) { return tool.InspectDirectory(is_json); });

  Command& recover = group.AddCommand("recover", "Begin a new master group from one survivor");
  const auto& allow_damage = recover.AddFlag("--allow-damage", "Use the intact part of the state");
  const auto& min_survivor_epoch = AddMinEpochOption(recover);
  const auto& policy_text =
      recover.AddOption("--uncommitted", "keep|discard",
                        "Log entries after the commit index (default: ask the chunkservers)");
  SetToolAction(recover, [&](MasterStateTool& tool) -> absl::Status {
    ASSIGN_OR_RETURN(const std::optional<SuffixPolicy> policy, ParseSuffixPolicy(policy_text));
    return tool.RecoverFromSurvivor(allow_damage, policy, min_survivor_epoch.value_or(0));
  });
}

}  // namespace rackfs
