#include "mirror/tracked_tree.h"

#include <chrono>
#include <deque>
#include <utility>

#include "client/administration.h"
#include "client/client_loop.h"
#include "client/transfer/local_file.h"
#include "client/tree/tree_path.h"
#include "common/status.h"
#include "mirror/backlog_reader.h"

namespace rackfs::mirror {
namespace {

constexpr size_t kConcurrentLookupCount = 256;
constexpr size_t kConcurrentListingCount = 16;

using PendingQuery = Future<absl::StatusOr<proto::QueryResponse>>;

PendingQuery StartQuery(Client& client, proto::QueryRequest request) {
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().SendQuery(std::move(request)));
}

absl::StatusOr<proto::TreeChanges> QueryChanges(const TreeRoot& root, uint64_t after_version) {
  proto::QueryRequest request;
  request.mutable_list_tree_changes()->set_directory_id(root.directory.file_id);
  request.mutable_list_tree_changes()->set_after_version(after_version);
  absl::StatusOr<proto::QueryResponse> response = StartQuery(root.client, request).Get();
  if (!response.ok())
    return AddContext(response.status(), "cannot list the changes of " + root.path);
  return std::move(*response->mutable_tree_changes());
}

bool IsAbsence(const absl::Status& status) {
  return absl::IsNotFound(status) || GetReason(status) == ErrorReason::kNotDirectory;
}

}  // namespace

absl::StatusOr<uint64_t> TreeRoot::GetCurrentVersion() const {
  ASSIGN_OR_RETURN(const proto::TreeChanges page, QueryChanges(*this, UINT64_MAX));
  return page.version();
}

absl::Status TreeRoot::CheckPathIsUnchanged() const {
  const absl::StatusOr<FileInfo> current = client.GetFileInfo(path).Get();
  if (!current.ok() && !IsAbsence(current.status())) return current.status();
  if (current.ok() && current->file_id == directory.file_id &&
      current->ancestor_move_time_unix_ns == directory.ancestor_move_time_unix_ns) {
    return absl::OkStatus();
  }
  return WithReason(
      absl::AbortedError(absl::StrFormat("%s was replaced during the synchronization", path)),
      ErrorReason::kFileChanged);
}

absl::StatusOr<std::unique_ptr<Client>> TreeRoot::CopyClient() const {
  ASSIGN_OR_RETURN(std::unique_ptr<Client> copy,
                   Client::Create(ClientLoop::FromClient(client).GetConfig()));
  RETURN_IF_ERROR(DisableEarlyRefusals(*copy));
  if (run_id == 0) return copy;
  proto::MirrorRun run;
  run.set_directory_id(directory.file_id);
  run.set_run_id(run_id);
  ClientLoop& loop = ClientLoop::FromClient(*copy);
  RETURN_IF_ERROR(loop.StartOperation(loop.GetCore().SetMirrorRun(run)).Get());
  return copy;
}

absl::Status TreeRoot::SetHold(uint64_t held_version) const {
  proto::MutationRequest request;
  request.mutable_hold_tree()->set_directory_id(directory.file_id);
  request.mutable_hold_tree()->set_held_version(held_version);
  ClientLoop& loop = ClientLoop::FromClient(client);
  return loop.StartOperation(loop.GetCore().ApplyMutation(std::move(request))).Get().status();
}

absl::Status TrackedTree::StartTracking(TreeRoot& root) {
  if (const absl::Status status = root.SetHold(0); !status.ok()) {
    const char* hint = absl::IsUnimplemented(status) ? ", which needs feature level 4" : "";
    return AddContext(status, "cannot track the changes of " + root.path + hint);
  }
  ASSIGN_OR_RETURN(const proto::TreeChanges page, QueryChanges(root, UINT64_MAX));
  root.history_id = page.history_id();
  root.epoch_start_version = page.epoch_start_version();
  return absl::OkStatus();
}

TrackedTree::TrackedTree(const TreeRoot& root, uint64_t after_version,
                         const ExclusionFilter& filter, std::stop_token stop_token)
    : root_(root), filter_(filter), stop_token_(std::move(stop_token)), version_(after_version) {}

absl::Status TrackedTree::ReadChanges() {
  const auto deadline = std::chrono::steady_clock::now() +
                        ClientLoop::FromClient(root_.client).GetCore().GetTimeout();
  const BacklogReader reader = {.read_page = [&]() -> absl::StatusOr<BacklogReader::Page> {
                                  ASSIGN_OR_RETURN(const bool has_more, ReadChangePage());
                                  return BacklogReader::Page{version_, has_more};
                                },
                                .get_current_version = [&] { return root_.GetCurrentVersion(); }};
  ASSIGN_OR_RETURN(const bool is_complete, reader.ReadPages(deadline));
  if (!is_complete) return MakeBusyError();
  return ListDirectories();
}

absl::Status TrackedTree::ReachInstant() {
  const auto timeout = ClientLoop::FromClient(root_.client).GetCore().GetTimeout();
  // The first listings take time in proportion to the tree, so only later rounds are limited.
  RETURN_IF_ERROR(ReadChanges());
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (int round_count = 0; round_count < 8 || std::chrono::steady_clock::now() < deadline;
       ++round_count) {
    ASSIGN_OR_RETURN(const bool has_more, ReadChangePage());
    if (!has_more && unlisted_paths_.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(has_more ? ReadChanges() : ListDirectories());
  }
  return MakeBusyError();
}

absl::Status TrackedTree::MakeBusyError() const {
  return absl::UnavailableError(absl::StrFormat(
      "%s changes faster than it can be listed; mirror a snapshot of it", root_.path));
}

absl::StatusOr<bool> TrackedTree::ReadChangePage() {
  if (stop_token_.stop_requested()) return MakeStoppedError();
  ASSIGN_OR_RETURN(const proto::TreeChanges page, QueryChanges(root_, version_));
  if (page.history_id() != root_.history_id ||
      page.epoch_start_version() != root_.epoch_start_version) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the cluster of %s was restored during the synchronization", root_.path));
  }
  proto::FileInfo file;
  for (const proto::TreeChanges::Entry& entry : page.entries()) {
    if (!file.ParseFromString(entry.file())) {
      return absl::InternalError(absl::StrFormat("the change of %s is malformed", entry.path()));
    }
    if (HasExcludedAncestor(entry.path())) continue;
    AddEntry(entry.path(), entry.file().empty() ? nullptr : &file, entry.is_replaced(),
             entry.is_listed());
  }
  version_ = page.version();
  max_change_time_unix_ns_ = page.max_change_time_unix_ns();
  return page.has_more();
}

absl::Status TrackedTree::ReadPathsOf(const PartialTree& other) {
  const MissingPaths paths = FindMissingPaths(other);
  RETURN_IF_ERROR(LookUpPaths(paths));
  return ListDirectories();
}

absl::StatusOr<std::map<std::string, FileInfo>> TrackedTree::ReadAncestors() {
  MissingPaths paths;
  if (tree_.FindEntry("") == nullptr) paths.emplace("", false);
  for (const auto& [path, entry] : tree_.GetEntries()) {
    if (entry.file.empty()) continue;
    std::string parent = GetParentPath(path);
    while (tree_.FindEntry(parent) == nullptr && paths.emplace(parent, false).second) {
      parent = GetParentPath(parent);
    }
  }
  RETURN_IF_ERROR(LookUpPaths(paths));
  std::map<std::string, FileInfo> ancestors;
  for (const auto& [path, needs_subtree] : paths) {
    std::optional<FileInfo> directory = tree_.FindFile(path);
    if (!directory || !directory->is_directory) {
      return WithReason(absl::AbortedError(absl::StrFormat("%s was moved during its comparison",
                                                           AppendPathComponent(root_.path, path))),
                        ErrorReason::kFileChanged);
    }
    ancestors.emplace(path, *std::move(directory));
  }
  return ancestors;
}

TrackedTree::MissingPaths TrackedTree::FindMissingPaths(const PartialTree& other) const {
  MissingPaths paths;
  const std::string* complete_path = nullptr;
  for (const auto& [path, other_entry] : other.GetEntries()) {
    if (complete_path != nullptr && IsBelow(path, *complete_path)) continue;
    if (other_entry.IsComplete()) complete_path = &path;
    const PartialTree::Entry* entry = tree_.FindEntry(path);
    if (entry == nullptr || (other_entry.IsComplete() && !entry->IsComplete())) {
      paths.emplace(path, other_entry.IsComplete());
    }
  }
  return paths;
}

absl::Status TrackedTree::LookUpPaths(const MissingPaths& paths) {
  std::deque<PendingQuery> lookups;
  auto next_path = paths.begin();
  for (const auto& [path, needs_subtree] : paths) {
    for (; next_path != paths.end() && lookups.size() < kConcurrentLookupCount; ++next_path) {
      proto::QueryRequest request;
      request.mutable_get_file_info()->mutable_file()->set_path(
          root_.GetRequestPath(next_path->first));
      lookups.push_back(StartQuery(root_.client, std::move(request)));
    }
    const absl::StatusOr<proto::QueryResponse> response = lookups.front().Get();
    lookups.pop_front();
    if (!response.ok() && !IsAbsence(response.status())) {
      return AddContext(response.status(), AppendPathComponent(root_.path, path));
    }
    if (stop_token_.stop_requested()) return MakeStoppedError();
    AddEntry(path, response.ok() ? &response->file() : nullptr, needs_subtree);
  }
  return absl::OkStatus();
}

absl::Status TrackedTree::ListDirectories() {
  struct Listing {
    std::string path;
    proto::QueryRequest request;
    PendingQuery page;
  };
  std::deque<Listing> listings;
  // Ancestors first, because each listing covers the whole subtree.
  std::ranges::sort(unlisted_paths_, DepthFirstOrder());
  std::vector<std::string> top_paths;
  for (std::string& path : std::exchange(unlisted_paths_, {})) {
    const PartialTree::Entry* entry = tree_.FindEntry(path);
    const bool is_covered =
        !top_paths.empty() && (path == top_paths.back() || IsBelow(path, top_paths.back()));
    if (entry != nullptr && !entry->IsComplete() && !is_covered)
      top_paths.push_back(std::move(path));
  }
  unlisted_paths_ = std::move(top_paths);

  while (!unlisted_paths_.empty() || !listings.empty()) {
    while (!unlisted_paths_.empty() && listings.size() < kConcurrentListingCount) {
      std::string path = std::move(unlisted_paths_.back());
      unlisted_paths_.pop_back();
      PartialTree::Entry entry = *tree_.FindEntry(path);
      proto::QueryRequest request;
      request.mutable_list_directory()->set_directory_id(entry.DecodeFile()->file_id);
      entry.is_listed = true;
      tree_.SetEntry(path, std::move(entry), /*is_replaced=*/true);
      listings.push_back({std::move(path), request, StartQuery(root_.client, request)});
    }
    Listing listing = std::move(listings.front());
    listings.pop_front();
    const absl::StatusOr<proto::QueryResponse> page = listing.page.Get();
    if (stop_token_.stop_requested()) return MakeStoppedError();
    // The removal of the directory is among the next changes.
    if (IsAbsence(page.status())) continue;
    if (!page.ok()) {
      return AddContext(page.status(),
                        "cannot list " + AppendPathComponent(root_.path, listing.path));
    }
    if (page->has_more() && !page->entries().empty()) {
      const proto::FileInfo& last = *page->entries().rbegin();
      proto::QueryRequest request = listing.request;
      request.mutable_list_directory()->set_start_after(last.name() +
                                                        (last.is_directory() ? "/" : ""));
      listings.push_back({listing.path, request, StartQuery(root_.client, request)});
    }
    for (const proto::FileInfo& file : page->entries()) {
      const std::string path = AppendPathComponent(listing.path, file.name());
      // A name that changes its type can be in two pages. Its change follows too.
      if (!tree_.GetEntries().contains(path)) AddEntry(path, &file, /*is_replaced=*/true);
    }
  }
  return absl::OkStatus();
}

void TrackedTree::AddEntry(const std::string& path, const proto::FileInfo* file, bool is_replaced,
                           bool is_listed) {
  const bool is_directory = file != nullptr && file->is_directory();
  if (is_directory && !path.empty() && filter_.IsExcluded(path, /*is_directory=*/true)) {
    is_replaced = is_listed = true;
  }
  tree_.SetEntry(path, {file != nullptr ? file->SerializeAsString() : "", is_directory, is_listed},
                 is_replaced);
  if (is_directory && is_replaced && !is_listed) unlisted_paths_.push_back(path);
}

bool TrackedTree::HasExcludedAncestor(std::string path) const {
  while (!(path = GetParentPath(path)).empty()) {
    if (filter_.IsExcluded(path, /*is_directory=*/true)) return true;
  }
  return false;
}

}  // namespace rackfs::mirror
