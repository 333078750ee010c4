#include "metadata/mutations/request_checks.h"

#include <algorithm>
#include <vector>

#include "common/namespace_version.h"
#include "common/status.h"
#include "common/symlink.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/client_commands.h"
#include "metadata/mutations/mutation.h"
#include "metadata/namespace/resolution.h"
#include "metadata/queries/file_info.h"

namespace rackfs::metadata {
namespace {

using google::protobuf::FieldDescriptor;

// No valid path, name or key is longer.
constexpr size_t kMaxStringBytes = std::max<size_t>(kMaxStagingKeyBytes, kMaxAttributeBytes);

// Ignores repeated strings, which no error quotes.
absl::Status CheckStringLengths(const google::protobuf::Message& message) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->message_type() != nullptr && field->is_repeated()) {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        RETURN_IF_ERROR(CheckStringLengths(reflection.GetRepeatedMessage(message, field, index)));
      }
    } else if (field->message_type() != nullptr) {
      RETURN_IF_ERROR(CheckStringLengths(reflection.GetMessage(message, field)));
    } else if (field->type() == FieldDescriptor::TYPE_STRING && !field->is_repeated()) {
      const size_t length = reflection.GetString(message, field).size();
      if (length <= kMaxStringBytes) continue;
      return WithReason(absl::InvalidArgumentError(absl::StrFormat(
                            "the %s of the request is too long: length=%d", field->name(), length)),
                        ErrorReason::kNameTooLong);
    }
  }
  return absl::OkStatus();
}

// The state machine reports the references that do not resolve.
absl::Status CheckSymlinkUse(const Tables& tables, TeamId caller,
                             const proto::MutationRequest& request) {
  for (const proto::Concatenate::Source& source : request.concatenate().sources()) {
    const auto file = ResolveFile(tables, caller, source.file(), proto::ACCESS_LEVEL_READ);
    if (file.ok()) RETURN_IF_ERROR(CheckSourceNotSymlink(tables, file->slot, source.file()));
  }
  const proto::Commit& commit = request.commit();
  const bool is_write = commit.has_append() || commit.has_record_append() || commit.has_write_at();
  if (!is_write && !request.has_truncate()) return absl::OkStatus();
  const proto::FileReference& reference = is_write ? commit.file() : request.truncate().file();
  const auto file = ResolveFile(tables, caller, reference, proto::ACCESS_LEVEL_WRITE);
  return file.ok() ? CheckNotSymlink(tables, file->slot, reference) : absl::OkStatus();
}

}  // namespace

absl::Status CheckExpectedEntry(const Tables& tables, TeamId caller,
                                const proto::MutationRequest& request,
                                const ExpectedEntry& expected) {
  if (HasRecordedResult(tables, request)) return absl::OkStatus();
  const auto resolve = request.has_remove() ? ResolvePresentPath : ResolvePath;
  const absl::StatusOr<ResolvedPath> path =
      resolve(tables, caller, expected.path, proto::ACCESS_LEVEL_WRITE);
  // The version of an update concerns only a directory outside the trash.
  if (request.has_update_file() && !(path.ok() && tables.inodes[path->slot].IsDirectory())) {
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(path.status());
  const FileId file_id = path->IsPresent() ? tables.inodes.GetFileId(path->slot) : 0;
  if (expected.file_id && file_id != *expected.file_id) {
    return MakeFileChangedError(
        absl::StrFormat("%s has changed: expected_file_id=%d actual_file_id=%d", expected.path,
                        *expected.file_id, file_id));
  }
  if (!expected.unchanged_since_version) return absl::OkStatus();
  const uint64_t log_index = *expected.unchanged_since_version & ~kLogIndexVersionFlag;
  // The history ends with a raise of the level.
  if (!tables.cluster.HasFeatureLevel(kFeatureLevel3) &&
      !tables.unreplicated_directory_changes.MayHaveRemoval(
          path->team_id, GetAttributePath(path->components), log_index)) {
    return absl::OkStatus();
  }
  return MakeFileChangedError(
      absl::StrFormat("%s may have changed: log_index=%d", expected.path, log_index));
}

bool HasStayedAbsent(const Tables& tables, TeamId caller, const AbsentPath& condition) {
  const auto path = ResolvePath(tables, caller, condition.path, proto::ACCESS_LEVEL_WRITE);
  // A pruning is recorded under the attribute path, so that it concerns no descendant.
  return path.ok() && !path->IsPresent() &&
         !tables.unreplicated_removals.MayHaveRemoval(
             path->team_id, GetAttributePath(path->components), condition.version,
             condition.ignores_evicted_removals);
}

absl::Status CheckNotSymlink(const Tables& tables, InodeSlot slot,
                             const proto::FileReference& reference) {
  const std::optional<std::string> target = FindAttribute(tables.inodes[slot], kSymlinkAttribute);
  return target ? MakeSymlinkError(DescribeFile(reference), *target) : absl::OkStatus();
}

absl::Status CheckSourceNotSymlink(const Tables& tables, InodeSlot slot,
                                   const proto::FileReference& reference) {
  if (tables.inodes[slot].GetFile().extents.GetSize() > 0) return absl::OkStatus();
  return CheckNotSymlink(tables, slot, reference);
}

absl::Status LimitAllocation(const Tables& tables, TeamId caller, proto::MutationRequest& request) {
  const int64_t deleted_bytes = tables.cluster.GetDeletionLedger().GetTeamBytes(caller);
  if (deleted_bytes == 0 || HasRecordedResult(tables, request)) return absl::OkStatus();
  ChunkOverhead overhead = tables.cluster.GetChunks().GetOverhead(caller);
  overhead.unreferenced_bytes += deleted_bytes;
  const absl::StatusOr<int64_t> max_count =
      tables.teams.CountAllocatableChunks(caller, overhead, request.allocate_chunks());
  if (!max_count.ok()) {
    return AddContext(
        max_count.status(),
        absl::StrFormat("%d deleted bytes are charged until gc.deletion_delay has passed",
                        deleted_bytes));
  }
  auto& placements = *request.mutable_allocate_chunks()->mutable_placements();
  while (placements.size() > *max_count) placements.RemoveLast();
  return absl::OkStatus();
}

absl::Status CheckLoggable(const Tables& tables, TeamId caller,
                           const proto::MutationRequest& request) {
  if (request.has_refusal()) return absl::InvalidArgumentError("only a leader may set `refusal`");
  if (request.ByteSizeLong() > kMaxStringBytes) RETURN_IF_ERROR(CheckStringLengths(request));
  if (tables.cluster.HasFeatureLevel(kFeatureLevel3) || HasRecordedResult(tables, request)) {
    return absl::OkStatus();
  }
  return CheckSymlinkUse(tables, caller, request);
}

}  // namespace rackfs::metadata
