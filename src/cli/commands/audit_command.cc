#include <algorithm>

#include <nlohmann/json.hpp>

#include "chunkserver/replica/disk_audit.h"
#include "cli/commands/commands.h"
#include "cli/commands/replica_report.h"
#include "common/status.h"
#include "common/units.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

bool HasInvalidBytes(const ReplicaAudit& replica) {
  return replica.has_damaged_metadata || !replica.damaged_ranges.empty();
}

bool IsDamaged(const ReplicaAudit& replica) {
  return replica.is_sealed && HasInvalidBytes(replica);
}

// An interrupted append and the padding of release 0.2.0 leave such bytes after the committed
// length, which only the masters know.
bool IsUnverifiable(const ReplicaAudit& replica) {
  return !replica.is_sealed && HasInvalidBytes(replica);
}

uint64_t CountOpenReplicas(const DiskAudit& audit) {
  return std::ranges::count(audit.replicas, false, &ReplicaAudit::is_sealed);
}

Task<absl::StatusOr<DiskAudit>> AuditDirectory(LinuxRuntime& runtime, std::string directory) {
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> disk, runtime.OpenDiskWithoutLock(directory));
  co_return co_await AuditDisk(runtime, *disk);
}

std::vector<absl::StatusOr<DiskAudit>> AuditDirectories(
    const std::vector<std::string>& directories) {
  LinuxRuntime runtime;
  std::vector<Task<absl::StatusOr<DiskAudit>>> tasks;
  tasks.reserve(directories.size());
  for (const std::string& directory : directories) {
    tasks.push_back(AuditDirectory(runtime, directory));
  }
  auto audits = runtime.RunUntilComplete(WaitForAll(runtime, std::move(tasks)));
  runtime.Shutdown();
  return audits;
}

Json ConvertAuditToJson(const std::string& directory, const DiskAudit& audit) {
  Json replicas = Json::array();
  for (const ReplicaAudit& replica : audit.replicas) {
    Json damaged_ranges = Json::array();
    for (const DamagedRange& range : replica.damaged_ranges) {
      damaged_ranges.push_back({{"offset", range.offset}, {"length", range.length}});
    }
    replicas.push_back({{"chunk_id", FormatIdentifier(replica.chunk_id)},
                        {"path", replica.path},
                        {"is_sealed", replica.is_sealed},
                        {"length", replica.length},
                        {"crc32c", FormatCrc32c(replica.crc32c)},
                        {"damaged_ranges", damaged_ranges},
                        {"has_damaged_metadata", replica.has_damaged_metadata}});
  }
  return {{"directory", directory},
          {"disk_id", FormatIdentifier(audit.disk_id)},
          {"replicas", replicas}};
}

void PrintAudit(const std::string& directory, const DiskAudit& audit) {
  uint64_t total_bytes = 0;
  for (const ReplicaAudit& replica : audit.replicas) {
    total_bytes += replica.length;
    const char* state = replica.is_sealed ? "damaged" : "damaged or uncommitted";
    for (const DamagedRange& range : replica.damaged_ranges) {
      PrintLine(absl::StrFormat("%s/%s: %s: %s", directory, replica.path,
                                FormatByteRange(range.offset, range.length), state));
    }
    if (replica.has_damaged_metadata) {
      PrintLine(absl::StrFormat("%s/%s: %s metadata", directory, replica.path, state));
    }
  }
  PrintLine(absl::StrFormat("%s: disk %016x, %s (%s), %d damaged, %d unverifiable", directory,
                            audit.disk_id, FormatCount(audit.replicas.size(), "replica"),
                            FormatSize(total_bytes),
                            std::ranges::count_if(audit.replicas, IsDamaged),
                            std::ranges::count_if(audit.replicas, IsUnverifiable)));
  if (const uint64_t count = CountOpenReplicas(audit)) {
    PrintLine(absl::StrFormat("%s: only `rackfs fsck --deep` can check the length of %s", directory,
                              FormatCount(count, "open replica")));
  }
}

absl::Status RunAudit(const std::vector<std::string>& directories, bool is_json, bool allows_open) {
  const std::vector<absl::StatusOr<DiskAudit>> audits = AuditDirectories(directories);
  JsonArrayPrinter json_printer;
  uint64_t damaged_count = 0;
  uint64_t unverifiable_count = 0;
  uint64_t open_count = 0;
  absl::Status first_error;
  for (size_t index = 0; index < audits.size(); ++index) {
    if (!audits[index].ok()) {
      first_error.Update(AddContext(audits[index].status(), "cannot audit " + directories[index]));
      continue;
    }
    damaged_count += std::ranges::count_if(audits[index]->replicas, IsDamaged);
    unverifiable_count += std::ranges::count_if(audits[index]->replicas, IsUnverifiable);
    open_count += CountOpenReplicas(*audits[index]);
    is_json ? json_printer.PrintElement(ConvertAuditToJson(directories[index], *audits[index]))
            : PrintAudit(directories[index], *audits[index]);
  }
  RETURN_IF_ERROR(first_error);
  if (is_json) json_printer.FinishArray();
  if (damaged_count > 0) {
    return absl::FailedPreconditionError(
        absl::StrFormat("found %s; `rackfs fsck --deep` names the files and starts their repair",
                        FormatCount(damaged_count, "damaged replica")));
  }
  if (unverifiable_count > 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "cannot tell damage from an interrupted append in %s; `rackfs fsck --deep` checks the "
        "committed bytes",
        FormatCount(unverifiable_count, "open replica")));
  }
  if (open_count == 0 || allows_open) return absl::OkStatus();
  // A file that has lost its last records equals an earlier, valid state of the replica.
  return absl::FailedPreconditionError(absl::StrFormat(
      "found no damage, but cannot verify the length of %s; run `rackfs fsck --deep`, or add "
      "--allow-open to accept any length",
      FormatCount(open_count, "open replica")));
}

}  // namespace

void AddAuditCommand(Command& root) {
  Command& command =
      root.AddCommand("audit", "Verify the replicas on local disks, without the cluster");
  const auto& directories = command.AddArguments("DIRECTORY", "Disk directory of a chunkserver");
  const auto& allows_open =
      command.AddFlag("--allow-open", "Accept open replicas, whose length cannot be verified");
  const auto& is_json = command.AddJsonFlag();
  command.SetAction([&] { return RunAudit(directories, is_json, allows_open); });
}

}  // namespace rackfs
