#include "metadata/mutations/request_checks.h"

#include <algorithm>
#include <vector>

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

}  // namespace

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

absl::Status CheckLoggable(const proto::MutationRequest& request) {
  if (request.has_refusal()) return absl::InvalidArgumentError("only a leader may set `refusal`");
  return request.ByteSizeLong() > kMaxStringBytes ? CheckStringLengths(request) : absl::OkStatus();
}

}  // namespace rackfs::metadata
