#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "paxos/paxos_options.h"
#include "paxos/state_lineage.h"
#include "paxos/state_machine.h"
#include "rpc/rpc_client.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

// Operator procedures. Reference parameters must outlive each call.

namespace rackfs {

struct BackupInfo {
  LogIndex log_index = 0;
  uint64_t size_bytes = 0;
};

// Returns the lineage of a snapshot if `record` holds it.
using LineageParser = std::function<std::optional<StateLineage>(std::string_view record)>;

// Returns the first command of a new group, which tells the state machine where it came from.
using RestoreCommandBuilder = std::function<std::string(RestorePoint point, bool is_backup)>;

// Optional steps. The first two receive the last log index of the downloaded backup.
struct BackupSteps {
  // Precedes the replacement of the file. An error discards the backup.
  std::function<Task<absl::Status>(LogIndex)> validate_backup;
  // Follows it. FailedPrecondition brings the earlier file back, if that is intact.
  std::function<Task<absl::Status>(LogIndex)> finish_backup;
  // Gives the attributes of the earlier file to its copy at `copy_path`, before that is renamed.
  std::function<void(const std::string& copy_path)> restore_attributes;
};

// Durably and atomically writes the file `path` of `output`: a verified snapshot that contains
// every command acknowledged before the call. `rpc_client` must hold the cluster key. Fails after
// `timeout` without progress. Ignores `options.name`. Replaces only a backup whose commands the new
// one contains. Calls with one `path` must not overlap.
Task<absl::StatusOr<BackupInfo>> ExportBackup(Runtime& runtime, RpcClient& rpc_client,
                                              PaxosOptions options, Disk& output, std::string path,
                                              LineageParser parse_lineage, Duration timeout,
                                              BackupSteps steps = {});

struct MasterDirectoryInfo {
  // Of several survivors, the one with the greatest (last_ballot, last_log_index) has lost least.
  Ballot last_ballot;
  LogIndex last_log_index = 0;
  // The entries after this one may or may not have been chosen.
  LogIndex commit_log_index = 0;
  // The values above describe only the part before the damage.
  bool is_damaged = false;
  // For each entry after `commit_log_index`, the boot id of its ballot.
  std::vector<uint64_t> uncommitted_boot_ids;
};

// Verifies the directory of the stopped master `options.name`.
Task<absl::StatusOr<MasterDirectoryInfo>> InspectMasterDirectory(Runtime& runtime, Disk& disk,
                                                                 PaxosOptions options);

// Like InspectMasterDirectory(), and brings the empty `state_machine` to `commit_log_index`.
Task<absl::StatusOr<MasterDirectoryInfo>> LoadCommittedState(Runtime& runtime, Disk& disk,
                                                             PaxosOptions options,
                                                             StateMachine& state_machine);

// A restore makes `disk`, the directory of the stopped master `options.name`, the seed of a new
// group with the members `options.initial_members`, and returns the new Leadership::restore_epoch.
// Run it for exactly one master, and empty the directories of the other members. The group starts
// once all members run. Masters of the old group and of the new one refuse each other. The epoch
// is at least `min_restore_epoch`, which orders it after a restore that the state does not know.

// Restores from the file `backup_path` of `backup_disk`. Returns FailedPrecondition if `disk`
// already holds a master's state, or if the backup belongs to another cluster.
Task<absl::StatusOr<uint64_t>> RestoreFromBackup(Runtime& runtime, Disk& backup_disk,
                                                 std::string backup_path, Disk& disk,
                                                 PaxosOptions options,
                                                 RestoreCommandBuilder build_command = nullptr,
                                                 uint64_t min_restore_epoch = 0);

// What a restore does with the entries after the commit index of a survivor.
enum class SuffixPolicy : uint8_t { kKeep, kDiscard };

// A policy, or a function that returns the index of the last entry to keep. That is called if the
// survivor is usable and has such entries.
using SuffixPolicyChooser = std::function<Task<absl::StatusOr<LogIndex>>()>;
using SuffixChoice = std::variant<SuffixPolicy, SuffixPolicyChooser>;

// Restores from the state that `disk` holds. Returns DataLoss if it is damaged, unless
// `allow_damage` is set, and FailedPrecondition if it is empty.
Task<absl::StatusOr<uint64_t>> RestoreFromSurvivor(Runtime& runtime, Disk& disk,
                                                   PaxosOptions options, bool allow_damage,
                                                   SuffixChoice suffix_choice,
                                                   RestoreCommandBuilder build_command = nullptr,
                                                   uint64_t min_restore_epoch = 0);

}  // namespace rackfs
