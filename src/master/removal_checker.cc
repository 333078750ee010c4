#include "master/removal_checker.h"

#include <algorithm>

#include "common/path.h"
#include "common/status.h"
#include "metadata/client_commands.h"
#include "metadata/metadata_limits.h"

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
  if (!mutation.remove().has_expected_file_id()) return std::nullopt;
  return metadata::ExpectedEntry{mutation.remove().path(), mutation.remove().expected_file_id()};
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
                        condition.file_id),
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
    target.set_expected_file_id(condition.file_id);
    target.set_expected_version(UINT64_MAX);
  }
  return status;
}

RemovalChecker::Record RemovalChecker::AddProposal(const Principal& principal,
                                                   const proto::MutationRequest& mutation) {
  std::vector<std::string> paths = ListRemovedPaths(mutation);
  if (paths.empty()) return nullptr;
  for (std::string& path : paths) path = NormalizePath(path);
  const auto entry = proposals_.insert(proposals_.end(), {principal, std::move(paths)});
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
  // Another team must not delay the request with mutations that will be refused.
  return std::ranges::any_of(proposals_, [&](const Proposal& proposal) {
    return std::ranges::any_of(proposal.paths, contains_entry) &&
           state.HasWriteAccess(proposal.principal, condition.file_id);
  });
}

}  // namespace rackfs
