#include "cli/commands/file_traversal.h"

#include <list>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "cli/commands/remote_path.h"
#include "cli/output.h"
#include "client/administration.h"
#include "common/path.h"
#include "common/status.h"

namespace rackfs {
namespace {

// The subdirectories of one page that are being listed at a time.
constexpr size_t kMaxPendingListingCount = 8;

// One requested page of a directory.
struct Listing {
  bool IsReady() const { return page || future.WaitFor(std::chrono::nanoseconds::zero()); }

  const absl::StatusOr<proto::QueryResponse>& WaitForPage() {
    if (!page) page = future.Get();
    return *page;
  }

  Future<absl::StatusOr<proto::QueryResponse>> future;
  std::optional<absl::StatusOr<proto::QueryResponse>> page;
  // The first pages of the unvisited subdirectories before `next_entry_index`.
  std::list<Listing> subdirectories;
  int next_entry_index = 0;
};

std::optional<FileCheck> DecodeCheck(const proto::FileInfo& entry) {
  if (!entry.is_intact()) return std::nullopt;
  FileCheck check;
  check.file.size = entry.size();
  check.bytes_without_parity = entry.bytes_without_parity();
  return check;
}

class FileTraversal {
 public:
  FileTraversal(Client& client, const std::string& path, const FileVisitor& visit_file)
      : client_(client), path_(path), visit_file_(visit_file) {}

  absl::StatusOr<TraversalResult> VisitFiles() {
    proto::ListMovedFiles request;
    request.set_path(path_);
    ASSIGN_OR_RETURN(const proto::MovedFiles start, ListMovedFiles(client_, request).Get());
    ASSIGN_OR_RETURN(grantor_names_, ListGrantors());
    RETURN_IF_ERROR(WalkPath());
    if (!root_.ok() || root_->is_directory) {
      request.set_after_version(start.current_version());
      if (root_.ok()) request.set_directory_id(root_->file_id);
      RETURN_IF_ERROR(VisitMovedFiles(request));
    }
    if (!is_found_) return root_.status();
    return start.may_have_hidden_uploads() ? TraversalResult::kUploadsHidden
                                           : TraversalResult::kComplete;
  }

 private:
  // Returns the teams whose files at or below `path_` the caller can read only through a grant.
  absl::StatusOr<std::vector<std::string>> ListGrantors() {
    ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path_));
    std::vector<std::string> names;
    size_t own_count = 0;
    const auto add_name = [&](const std::string& name) {
      const absl::Status status = client_.ListTeams(name).Get().status();
      if (absl::IsPermissionDenied(status)) {
        names.push_back(name);
        return absl::OkStatus();
      }
      ++own_count;
      return absl::IsNotFound(status) ? absl::OkStatus() : status;
    };
    if (!components.empty()) {
      RETURN_IF_ERROR(add_name(std::string(components.front())));
      return names;
    }
    for (std::optional<std::string> start_after = ""; start_after;) {
      ASSIGN_OR_RETURN(const ListPage page, client_.ListDirectory("/", {*start_after}).Get());
      for (const FileInfo& entry : page.entries) {
        RETURN_IF_ERROR(add_name(entry.name));
        // Only the administrator owns several entries of the root.
        if (own_count > 1) return names;
      }
      start_after = page.next_start_after;
    }
    return names;
  }

  absl::Status WalkPath() {
    root_ = client_.GetFileInfo(path_).Get();
    if (!absl::IsNotFound(root_.status())) RETURN_IF_ERROR(root_.status());
    if (root_.ok()) RETURN_IF_ERROR(WalkTree({.path = path_}, *root_));
    RETURN_IF_ERROR(WalkTrash(path_));
    ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path_));
    if (components.empty()) {
      // For a team, the trash of the root is only its own.
      for (const std::string& name : grantor_names_) RETURN_IF_ERROR(WalkTrash("/" + name));
    }
    return VisitUploads();
  }

  absl::Status WalkTrash(const std::string& path) {
    for (std::optional<std::string> page_token = ""; page_token;) {
      ASSIGN_OR_RETURN(const TrashPage page, client_.ListTrash(path, *page_token).Get());
      for (const TrashEntry& entry : page.entries) {
        RETURN_IF_ERROR(WalkTree({entry.path, entry.trash_id}, entry.file));
      }
      page_token = page.next_page_token;
    }
    return absl::OkStatus();
  }

  absl::Status WalkTree(const FileName& name, const FileInfo& root) {
    is_found_ = true;
    if (!root.is_directory) return VisitFile(name, root.file_id);
    return WalkDirectory(name, root.file_id, RequestPage(root.file_id));
  }

  Listing RequestPage(uint64_t directory_id, std::string start_after = "") {
    proto::ListDirectory listing;
    listing.set_directory_id(directory_id);
    listing.set_start_after(std::move(start_after));
    listing.set_checks_replicas(true);
    return {.future = QueryDirectory(client_, std::move(listing))};
  }

  void RequestSubdirectories(Listing& listing, size_t max_count) {
    const auto& page = listing.WaitForPage();
    while (page.ok() && listing.next_entry_index < page->entries_size() &&
           listing.subdirectories.size() < max_count) {
      const proto::FileInfo& entry = page->entries(listing.next_entry_index++);
      if (entry.is_directory()) listing.subdirectories.push_back(RequestPage(entry.file_id()));
    }
  }

  absl::Status WalkDirectory(const FileName& name, uint64_t directory_id, Listing first_page) {
    for (std::optional<Listing> next_page = std::move(first_page); next_page;) {
      Listing listing = *std::exchange(next_page, std::nullopt);
      const auto& page = listing.WaitForPage();
      // The directory has been purged since it was listed.
      if (absl::IsNotFound(page.status())) break;
      RETURN_IF_ERROR(page.status());
      if (page->has_more() && !page->entries().empty()) {
        const proto::FileInfo& last = *page->entries().rbegin();
        next_page = RequestPage(directory_id, last.name() + (last.is_directory() ? "/" : ""));
      }
      RETURN_IF_ERROR(WalkEntries(name, listing));
    }
    return absl::OkStatus();
  }

  absl::Status WalkEntries(const FileName& parent_name, Listing& listing) {
    for (const proto::FileInfo& entry : listing.WaitForPage()->entries()) {
      RequestSubdirectories(listing, kMaxPendingListingCount);
      const FileName name = {AppendPathComponent(parent_name.path, entry.name()),
                             parent_name.trash_id};
      if (!entry.is_directory()) {
        RETURN_IF_ERROR(VisitFile(name, entry.file_id(), DecodeCheck(entry)));
        continue;
      }
      // Otherwise the walk would wait for one round trip in each directory that has subdirectories.
      for (Listing& subdirectory : listing.subdirectories) {
        if (subdirectory.IsReady()) RequestSubdirectories(subdirectory, 1);
      }
      RETURN_IF_ERROR(
          WalkDirectory(name, entry.file_id(), std::move(listing.subdirectories.front())));
      listing.subdirectories.pop_front();
    }
    return absl::OkStatus();
  }

  absl::Status VisitUploads() {
    ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path_));
    const std::string prefix = components.empty() ? "" : JoinPath(components) + "/";
    for (std::optional<uint64_t> start_after = 0; start_after;) {
      ASSIGN_OR_RETURN(const UploadPage page, client_.ListUploads(*start_after).Get());
      for (const UploadEntry& entry : page.entries) {
        if (!(entry.target_path + "/").starts_with(prefix)) continue;
        RETURN_IF_ERROR(
            VisitFile({.path = entry.target_path, .is_upload = true}, entry.file.file_id));
      }
      start_after = page.next_start_after;
    }
    return absl::OkStatus();
  }

  absl::Status VisitMovedFiles(proto::ListMovedFiles request) {
    do {
      ASSIGN_OR_RETURN(const proto::MovedFiles page, ListMovedFiles(client_, request).Get());
      for (const proto::MovedFiles::Entry& entry : page.entries()) {
        FileName name = {.path = entry.path()};
        if (entry.has_trash_id()) name.trash_id = entry.trash_id();
        RETURN_IF_ERROR(VisitFile(name, entry.file_id()));
      }
      request.set_cursor(page.next_cursor());
    } while (request.cursor() != 0);
    return absl::OkStatus();
  }

  absl::Status VisitFile(const FileName& name, uint64_t file_id,
                         std::optional<FileCheck> check = std::nullopt) {
    is_found_ = true;
    if (!visited_ids_.insert(file_id).second) return absl::OkStatus();
    return visit_file_(name, file_id, std::move(check));
  }

  Client& client_;
  const std::string& path_;
  const FileVisitor& visit_file_;
  absl::StatusOr<FileInfo> root_;
  absl::flat_hash_set<uint64_t> visited_ids_;
  std::vector<std::string> grantor_names_;
  bool is_found_ = false;
};

}  // namespace

std::string FormatFileName(const FileName& name) {
  if (name.is_upload) return name.path + " (unfinished upload)";
  if (!name.trash_id) return name.path;
  return absl::StrFormat("%s (in trash entry %d)", name.path, *name.trash_id);
}

absl::StatusOr<TraversalResult> VisitStoredFiles(Client& client, const std::string& path,
                                                 const FileVisitor& visit_file) {
  return FileTraversal(client, path, visit_file).VisitFiles();
}

}  // namespace rackfs
