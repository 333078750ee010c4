#include <algorithm>

#include <nlohmann/json.hpp>

#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/remote_path.h"
#include "cli/commands/replica_report.h"
#include "cli/parallel_jobs.h"
#include "common/mutex.h"
#include "common/path.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {
namespace {

constexpr size_t kJobCount = 16;

struct FileName {
  // For a file in the trash, the path at the time of its deletion.
  std::string path;
  // The trash entry that contains the file.
  std::optional<uint64_t> trash_id;
  // The file is an unfinished upload to `path`.
  bool is_upload = false;
};

std::string FormatFileName(const FileName& name) {
  if (name.is_upload) return name.path + " (unfinished upload)";
  if (!name.trash_id) return name.path;
  return absl::StrFormat("%s (in trash entry %d)", name.path, *name.trash_id);
}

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
          {"under_replicated_ranges", ConvertRangesToJson(check.under_replicated_ranges)},
          {"problems", problems}};
}

void PrintCheck(const std::string& path, const FileCheck& check) {
  for (const FileRange& range : check.lost_ranges) {
    PrintLine(absl::StrFormat("%s: %s: LOST", path, FormatByteRange(range.offset, range.length)));
  }
  for (const FileRange& range : check.under_replicated_ranges) {
    PrintLine(absl::StrFormat("%s: %s: under-replicated", path,
                              FormatByteRange(range.offset, range.length)));
  }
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
           !OverlapsAnyRange(problem.range, check.lost_ranges);
  });
}

// Counts the checked files. Prints each affected file at once, or collects it for the JSON report.
//
// Thread ownership: thread-safe.
class FsckReport {
 public:
  explicit FsckReport(bool is_json) : is_json_(is_json) {}

  void AddCheck(const FileName& name, FileCheck check) {
    RemoveReplacedReplicas(check);
    const MutexLock lock(mutex_);
    ++file_count_;
    total_bytes_ += check.file.size;
    lost_count_ += check.lost_ranges.empty() ? 0 : 1;
    under_replicated_count_ += check.under_replicated_ranges.empty() ? 0 : 1;
    if (!is_json_) {
      PrintCheck(FormatFileName(name), check);
    } else if (!check.problems.empty() || !check.lost_ranges.empty() ||
               !check.under_replicated_ranges.empty()) {
      affected_files_.push_back(ConvertCheckToJson(name, check));
    }
  }

  // Prints the summary, and returns an error if data is lost.
  absl::Status FinishReport() {
    const MutexLock lock(mutex_);
    if (is_json_) {
      PrintJson({{"checked_files", file_count_},
                 {"checked_bytes", total_bytes_},
                 {"under_replicated_files", under_replicated_count_},
                 {"lost_files", lost_count_},
                 {"affected_files", affected_files_}});
    } else {
      PrintLine(absl::StrFormat("Checked %s (%s): %d under-replicated, %d with lost data",
                                FormatCount(file_count_, "file"), FormatSize(total_bytes_),
                                under_replicated_count_, lost_count_));
    }
    if (lost_count_ == 0) return absl::OkStatus();
    return absl::FailedPreconditionError(absl::StrFormat(
        "ranges of %s have no good replica; restart the listed servers if they are down, and "
        "read the intact ranges with `rackfs cat --offset N --length N`",
        FormatCount(lost_count_, "file")));
  }

 private:
  const bool is_json_;
  Mutex mutex_;
  uint64_t file_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t total_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t under_replicated_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t lost_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Json affected_files_ ABSL_GUARDED_BY(mutex_) = Json::array();
};

// Checks trees of files in parallel.
class TreeChecker {
 public:
  TreeChecker(Client& client, CheckOptions options, FsckReport& report)
      : client_(client), options_(options), report_(report) {}

  // Checks what is at or below `path`, what was deleted there, and what is being uploaded there.
  absl::Status CheckPath(const std::string& path) {
    const absl::StatusOr<FileInfo> root = client_.GetFileInfo(path).Get();
    if (!root.ok() && !absl::IsNotFound(root.status())) return root.status();
    if (root.ok()) RETURN_IF_ERROR(AddTree({.path = path}, *root));
    bool is_found = root.ok();
    for (std::optional<std::string> page_token = ""; page_token;) {
      ASSIGN_OR_RETURN(const TrashPage page, client_.ListTrash(path, *page_token).Get());
      for (const TrashEntry& entry : page.entries) {
        RETURN_IF_ERROR(AddTree({entry.path, entry.trash_id}, entry.file));
        is_found = true;
      }
      page_token = page.next_page_token;
    }
    if (root.ok()) RETURN_IF_ERROR(AddUploads(path));
    return is_found ? jobs_.Finish() : root.status();
  }

 private:
  // An entry can be purged after it was listed.
  static absl::Status IgnorePurge(const absl::Status& status, const FileName& name) {
    return absl::IsNotFound(status) ? absl::OkStatus() : AddContext(status, FormatFileName(name));
  }

  // The check continues, so that it stays usable during an upgrade.
  static absl::Status ReportUnlistedFiles(const std::string& description) {
    PrintError("not checked, because a master of version 0.1.0 cannot list it: " + description);
    return absl::OkStatus();
  }

  absl::Status AddTree(const FileName& name, const FileInfo& root) {
    if (!root.is_directory) {
      return jobs_.AddJob(std::bind_front(&TreeChecker::CheckFile, this, name, root.file_id));
    }
    const FileReference directory =
        name.trash_id ? FileReference::FromId(root.file_id) : FileReference(name.path);
    for (std::optional<std::string> start_after = ""; start_after;) {
      const auto page = client_.ListDirectory(directory, {*start_after}).Get();
      // A master of version 0.1.0 ignores the id, and refuses the empty path.
      if (name.trash_id && absl::IsInvalidArgument(page.status())) {
        return ReportUnlistedFiles(FormatFileName(name));
      }
      if (!page.ok()) return name.trash_id ? IgnorePurge(page.status(), name) : page.status();
      for (const FileInfo& entry : page->entries) {
        RETURN_IF_ERROR(
            AddTree({AppendPathComponent(name.path, entry.name), name.trash_id}, entry));
      }
      start_after = page->next_start_after;
    }
    return absl::OkStatus();
  }

  absl::Status AddUploads(const std::string& path) {
    ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path));
    const std::string prefix = components.empty() ? "" : JoinPath(components) + "/";
    for (std::optional<uint64_t> start_after = 0; start_after;) {
      const absl::StatusOr<UploadPage> page = client_.ListUploads(*start_after).Get();
      if (absl::IsUnimplemented(page.status())) return ReportUnlistedFiles("unfinished uploads");
      RETURN_IF_ERROR(page.status());
      for (const UploadEntry& entry : page->entries) {
        if (!(entry.target_path + "/").starts_with(prefix)) continue;
        RETURN_IF_ERROR(AddTree({.path = entry.target_path, .is_upload = true}, entry.file));
      }
      start_after = page->next_start_after;
    }
    return absl::OkStatus();
  }

  absl::Status CheckFile(const FileName& name, uint64_t file_id) {
    const auto check = client_.CheckFile(FileReference::FromId(file_id), options_).Get();
    if (check.ok()) report_.AddCheck(name, *check);
    return IgnorePurge(check.status(), name);
  }

  Client& client_;
  const CheckOptions options_;
  FsckReport& report_;
  ParallelJobs jobs_{kJobCount};
};

}  // namespace

void AddFsckCommand(Command& root) {
  Command& command = root.AddCommand("fsck", "Find files with missing or damaged replicas");
  const auto& path =
      command.AddArgument("PATH", "File or directory, with its trash and uploads (default /)", "/");
  const auto& is_deep = command.AddFlag("--deep", "Read and verify every replica now");
  const auto& is_json = command.AddJsonFlag();
  SetClientAction(command, [&](Client& client) {
    FsckReport report(is_json);
    RETURN_IF_ERROR(TreeChecker(client, {.verify_data = is_deep}, report).CheckPath(path));
    return report.FinishReport();
  });
}

}  // namespace rackfs
