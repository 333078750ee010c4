#include "master/service/removal_checker.h"

#include <algorithm>

#include <absl/strings/str_cat.h>

#include "common/namespace_version.h"
#include "common/path.h"
#include "common/status.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/client_commands.h"

namespace rackfs {
namespace {

std::vector<std::string> ListRemovedPaths(const proto::MutationRequest& mutation) {
  if (mutation.has_remove()) return {mutation.remove().path()};
  if (mutation.has_rename()) return {mutation.rename().source(), mutation.rename().destination()};
  for (const proto::PublishOptions* target :
       {&mutation.commit().create(), &mutation.publish_staging_file().target(),
        &mutation.concatenate().target()}) {
    if (target->overwrite()) return {target->path()};
  }
  return {};
}

std::string GetUpdatedPath(const proto::MutationRequest& mutation) {
  const proto::FileReference& file = mutation.update_file().file();
  return file.file_id() == 0 ? file.path() : absl::StrCat("@", file.file_id());
}

template <typename Operation>
std::optional<uint64_t> FindLogIndexVersion(const Operation& operation) {
  if (!IsLogIndexVersion(operation.unchanged_since_version())) return std::nullopt;
  return operation.unchanged_since_version();
}

// Returns a relative or invalid `path` itself.
std::string NormalizePath(const std::string& path) {
  if (path.starts_with('@')) return path;
  const absl::StatusOr<PathComponents> components = SplitPath(path);
  return components.ok() ? JoinPath(*components) : path;
}

}  // namespace

std::optional<metadata::ExpectedEntry> RemovalChecker::FindCondition(
    const proto::MutationRequest& mutation) const {
  if (log_.GetClusterState().HasFeatureLevel(kFeatureLevel3)) return std::nullopt;
  if (const proto::Rename& rename = mutation.rename(); rename.has_expected_destination_id()) {
    return metadata::ExpectedEntry{rename.destination(), rename.expected_destination_id()};
  }
  if (const auto version = FindLogIndexVersion(mutation.create_directory())) {
    return metadata::ExpectedEntry{mutation.create_directory().path(), std::nullopt, version};
  }
  if (const auto version = FindLogIndexVersion(mutation.update_file())) {
    return metadata::ExpectedEntry{GetUpdatedPath(mutation), std::nullopt, version};
  }
  const proto::Remove& removal = mutation.remove();
  const std::optional<uint64_t> version = FindLogIndexVersion(removal);
  if (removal.has_expected_file_id()) {
    return metadata::ExpectedEntry{removal.path(), removal.expected_file_id(), version};
  }
  if (version) return metadata::ExpectedEntry{removal.path(), std::nullopt, version};
  return std::nullopt;
}

Task<absl::Status> RemovalChecker::WaitForConflicts(const proto::ClientCommand& command,
                                                    metadata::ExpectedEntry condition,
                                                    TimePoint deadline) {
  const auto is_decisive = [&] {
    return !log_.GetState()
                .CheckExpectedEntry(metadata::GetCaller(command), command.request(), condition)
                .ok() ||
           !HasConflict(condition);
  };
  if (!co_await proposal_end_.WaitUntil(is_decisive, deadline)) {
    co_return MakeOverloadedError(
        absl::StrFormat("the request expired behind other mutations of its path: file_id=%d",
                        condition.file_id.value_or(0)),
        metadata::kRetryDelay);
  }
  // A leader has applied the commands of its predecessors.
  co_return log_.CheckLeadership();
}

absl::Status RemovalChecker::CheckCondition(proto::ClientCommand& command,
                                            const metadata::ExpectedEntry& condition) const {
  proto::MutationRequest& mutation = *command.mutable_request();
  absl::Status status =
      log_.GetState().CheckExpectedEntry(metadata::GetCaller(command), mutation, condition);
  // No trash entry has this id, and no file has this version.
  if (absl::IsNotFound(status)) {
    mutation.mutable_undelete()->set_trash_id(UINT64_MAX);
  } else if (!status.ok()) {
    proto::PublishOptions& target = *mutation.mutable_commit()->mutable_create();
    target.set_path(condition.path);
    target.set_expected_file_id(condition.file_id.value_or(0));
    target.set_expected_version(UINT64_MAX);
  }
  return status;
}

RemovalChecker::Record RemovalChecker::AddProposal(const Principal& principal,
                                                   const proto::MutationRequest& mutation) {
  std::vector<std::string> paths = ListRemovedPaths(mutation);
  if (mutation.has_update_file()) paths.push_back(GetUpdatedPath(mutation));
  if (paths.empty()) return nullptr;
  for (std::string& path : paths) path = NormalizePath(path);
  const auto entry = proposals_.insert(proposals_.end(),
                                       {principal, std::move(paths), mutation.has_update_file()});
  return {this, [this, entry](void* /*unused*/) {
            proposals_.erase(entry);
            proposal_end_.NotifyAll();
          }};
}

// The first proposal that removes the entry or an ancestor finds them where they are now.
bool RemovalChecker::HasConflict(const metadata::ExpectedEntry& condition) const {
  const MetadataState& state = log_.GetState();
  const std::string entry_path = NormalizePath(state.GetAbsolutePath(condition.path)) + "/";
  const auto is_prefix = [&](const std::string& path) {
    return entry_path.starts_with(path) && entry_path[path.size()] == '/';
  };
  const auto contains_entry = [&](const std::string& path) {
    return is_prefix(path) ||
           (path.starts_with('@') && is_prefix(NormalizePath(state.GetAbsolutePath(path))));
  };
  const auto is_entry = [&](const std::string& path) {
    return NormalizePath(state.GetAbsolutePath(path)) + "/" == entry_path;
  };
  const FileId file_id =
      condition.file_id ? *condition.file_id : state.FindDeepestEntry(condition.path);
  // Another team must not delay the request with mutations that will be refused.
  return std::ranges::any_of(proposals_, [&](const Proposal& proposal) {
    const bool concerns_entry =
        proposal.is_update
            ? condition.unchanged_since_version && std::ranges::any_of(proposal.paths, is_entry)
            : std::ranges::any_of(proposal.paths, contains_entry);
    return concerns_entry && state.HasWriteAccess(proposal.principal, file_id);
  });
}

}  // namespace rackfs
