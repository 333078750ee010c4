#include <algorithm>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/file_traversal.h"
#include "cli/commands/replica_report.h"
#include "cli/exit_status.h"
#include "cli/node/node_setup.h"
#include "client/administration.h"
#include "client/stripe_checks.h"
#include "client/tree/parallel_jobs.h"
#include "common/mutex.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr size_t kJobCount = 16;

Json ConvertRangesToJson(const std::vector<FileRange>& ranges) {
  Json result = Json::array();
  for (const FileRange& range : ranges) {
    result.push_back({{"offset", range.offset}, {"length", range.length}});
  }
  return result;
}

Json ConvertCheckToJson(const FileName& name, const FileCheck& check) {
  Json problems = Json::array();
  for (const ReplicaProblem& problem : check.problems) {
    problems.push_back({{"offset", problem.range.offset},
                        {"length", problem.range.length},
                        {"chunk_id", FormatIdentifier(problem.chunk_id)},
                        {"replica", ConvertReplicaToJson(problem.replica)},
                        {"description", problem.description}});
  }
  return {{"path", name.path},
          {"trash_id", name.trash_id ? Json(std::to_string(*name.trash_id)) : Json()},
          {"is_upload", name.is_upload},
          {"lost_ranges", ConvertRangesToJson(check.lost_ranges)},
          {"unavailable_ranges", ConvertRangesToJson(check.unavailable_ranges)},
          {"recoverable_ranges", ConvertRangesToJson(check.recoverable_ranges)},
          {"under_replicated_ranges", ConvertRangesToJson(check.under_replicated_ranges)},
          {"problems", problems}};
}

void PrintCheck(const std::string& path, const FileCheck& check) {
  const auto print_ranges = [&](const std::vector<FileRange>& ranges, const char* state) {
    for (const FileRange& range : ranges) {
      PrintLine(
          absl::StrFormat("%s: %s: %s", path, FormatByteRange(range.offset, range.length), state));
    }
  };
  print_ranges(check.lost_ranges, "LOST");
  print_ranges(check.unavailable_ranges, "UNAVAILABLE");
  print_ranges(check.recoverable_ranges, "recoverable from parity");
  print_ranges(check.under_replicated_ranges, "under-replicated");
  for (const ReplicaProblem& problem : check.problems) {
    PrintLine(absl::StrFormat("%s: %s: chunk %016x on %s: %s", path,
                              FormatByteRange(problem.range.offset, problem.range.length),
                              problem.chunk_id, FormatReplicaLocation(problem.replica),
                              problem.description));
  }
}

// `ranges` must be sorted and disjoint.
bool OverlapsAnyRange(const FileRange& range, const std::vector<FileRange>& ranges) {
  const auto next = std::ranges::partition_point(
      ranges, [&](const FileRange& other) { return other.offset + other.length <= range.offset; });
  return next != ranges.end() && next->offset < range.offset + range.length;
}

// The masters keep listing the replicas of a dead server after repair has replaced them.
void RemoveReplacedReplicas(FileCheck& check) {
  std::erase_if(check.problems, [&](const ReplicaProblem& problem) {
    return problem.replica.state == "dead" &&
           !OverlapsAnyRange(problem.range, check.under_replicated_ranges) &&
           !OverlapsAnyRange(problem.range, check.recoverable_ranges) &&
           !OverlapsAnyRange(problem.range, check.unavailable_ranges) &&
           !OverlapsAnyRange(problem.range, check.lost_ranges);
  });
}

bool HasUnreadableRange(const FileCheck& check) {
  return !check.lost_ranges.empty() || !check.unavailable_ranges.empty();
}

// Counts the checked files. Prints each affected file at once, or collects it for the JSON report.
//
// Thread ownership: thread-safe.
class FsckReport {
 public:
  explicit FsckReport(bool is_json) : is_json_(is_json) {}

  void AddCheck(const FileName& name, FileCheck check, bool is_complete) {
    RemoveReplacedReplicas(check);
    const MutexLock lock(mutex_);
    if (is_complete) {
      ++file_count_;
      total_bytes_ += check.file.size;
      bytes_without_parity_ += check.bytes_without_parity;
    }
    lost_count_ += check.lost_ranges.empty() ? 0 : 1;
    unavailable_count_ += check.unavailable_ranges.empty() ? 0 : 1;
    recoverable_count_ += check.recoverable_ranges.empty() ? 0 : 1;
    under_replicated_count_ += check.under_replicated_ranges.empty() ? 0 : 1;
    if (!is_json_) {
      PrintCheck(FormatFileName(name), check);
    } else if (!check.problems.empty() || HasUnreadableRange(check) ||
               !check.under_replicated_ranges.empty()) {
      affected_files_.push_back(ConvertCheckToJson(name, check));
    }
  }

  bool HasUnreadableData() {
    const MutexLock lock(mutex_);
    return lost_count_ + unavailable_count_ > 0;
  }

  // Prints the summary, and returns an error if data is lost or unavailable.
  absl::Status FinishReport(bool is_complete, bool has_verified_parity) {
    const MutexLock lock(mutex_);
    if (is_json_) {
      PrintJson({{"is_complete", is_complete},
                 {"is_parity_verified", has_verified_parity},
                 {"checked_files", file_count_},
                 {"checked_bytes", total_bytes_},
                 {"bytes_without_parity", bytes_without_parity_},
                 {"recoverable_files", recoverable_count_},
                 {"under_replicated_files", under_replicated_count_},
                 {"unavailable_files", unavailable_count_},
                 {"lost_files", lost_count_},
                 {"affected_files", affected_files_}});
    } else {
      PrintLine(absl::StrFormat(
          "Parity: %s recoverable, %s without parity; %s", FormatCount(recoverable_count_, "file"),
          FormatSize(bytes_without_parity_),
          has_verified_parity
              ? "parity chunks were read"
              : "parity chunks were not read, which needs --deep and the administrator's key"));
      PrintLine(
          absl::StrFormat("Checked %s (%s): %d under-replicated, %d unavailable, %d with lost data",
                          FormatCount(file_count_, "file"), FormatSize(total_bytes_),
                          under_replicated_count_, unavailable_count_, lost_count_));
    }
    if (lost_count_ + unavailable_count_ == 0) return absl::OkStatus();
    if (lost_count_ == 0) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "ranges of %s have no good replica on a reachable server; restart or reconnect the "
          "listed servers",
          FormatCount(unavailable_count_, "file")));
    }
    return absl::FailedPreconditionError(absl::StrFormat(
        "ranges of %s have no good replica; read the intact ranges with `rackfs cat --offset N "
        "--length N`",
        FormatCount(lost_count_, "file")));
  }

 private:
  const bool is_json_;
  Mutex mutex_;
  uint64_t file_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t total_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t under_replicated_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t bytes_without_parity_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t recoverable_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t unavailable_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t lost_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Json affected_files_ ABSL_GUARDED_BY(mutex_) = Json::array();
};

absl::Status CheckFile(Client& client, CheckOptions options, FsckReport& report,
                       StripeChecks& stripe_checks, const FileName& name, uint64_t file_id) {
  FileCheck check;
  const absl::Status status =
      FillFileCheck(client, FileReference::FromId(file_id), options, check, stripe_checks).Get();
  // A file can be purged after it was listed.
  if (absl::IsNotFound(status)) return absl::OkStatus();
  if (status.ok() || HasUnreadableRange(check)) report.AddCheck(name, check, status.ok());
  return AddContext(status, FormatFileName(name));
}

absl::Status CheckPath(Client& client, const std::string& path, CheckOptions options,
                       bool is_json) {
  FsckReport report(is_json);
  StripeChecks stripe_checks;
  ParallelJobs jobs(kJobCount, PrintStatusMessage);
  const auto add_check = [&](const FileName& name, uint64_t file_id,
                             std::optional<FileCheck> check) {
    if (check && !options.verify_data) {
      report.AddCheck(name, *std::move(check), /*is_complete=*/true);
      return absl::OkStatus();
    }
    return jobs.AddJob([&, name, file_id] {
      return CheckFile(client, options, report, stripe_checks, name, file_id);
    });
  };
  const absl::StatusOr<TraversalResult> traversal = VisitStoredFiles(client, path, add_check);
  // The files that could be checked are reported even if others could not.
  absl::Status omission = jobs.Finish();
  if (!traversal.ok()) omission = traversal.status();
  if (!absl::IsUnknown(omission) && !report.HasUnreadableData()) RETURN_IF_ERROR(omission);
  if (omission.ok() && *traversal == TraversalResult::kUploadsHidden) {
    omission = absl::FailedPreconditionError(absl::StrFormat(
        "the check of %s is incomplete, because a grant does not cover the unfinished uploads of "
        "other teams; repeat it with a key of the owner or the administrator",
        path));
  }
  absl::Status loss = report.FinishReport(
      omission.ok(), options.verify_data && !stripe_checks.has_unverified_stripe);
  if (loss.ok()) return omission;
  if (!omission.ok()) PrintError(std::string(omission.message()));
  return loss;
}

}  // namespace

void AddFsckCommand(Command& root) {
  Command& command = root.AddCommand("fsck", "Find files with missing or damaged replicas");
  const auto& path =
      command.AddArgument("PATH", "File or directory, with its trash and uploads (default /)", "/");
  const auto& is_deep =
      command.AddFlag("--deep", "Read and verify every replica now, and the parity");
  const auto& is_json = command.AddJsonFlag();
  const auto check_path = [&](Client& client) {
    return CheckPath(client, path, {.verify_data = is_deep}, is_json);
  };
  SetClientAction(command, check_path, LoadClientOrMasterConfig);
}

}  // namespace rackfs
