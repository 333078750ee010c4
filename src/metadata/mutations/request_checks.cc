#include "metadata/mutations/request_checks.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/error_proto.h"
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

// An allocation gets several chunks only if they leave this much room for other writers.
constexpr int64_t kReservedChunksPerOpenChunk = 3;
constexpr std::chrono::milliseconds kAllocationRetryDelay{250};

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
  if (tables.teams[caller].max_bytes == 0 || HasRecordedResult(tables, request)) {
    return absl::OkStatus();
  }
  const int64_t deleted_bytes = tables.cluster.GetDeletionLedger().GetTeamBytes(caller);
  ChunkOverhead overhead = tables.cluster.GetChunks().GetOverhead(caller);
  overhead.unreferenced_bytes += deleted_bytes;
  const absl::StatusOr<int64_t> available_count =
      tables.teams.CountAllocatableChunks(caller, overhead, request.allocate_chunks());
  if (!available_count.ok()) {
    absl::Status error = available_count.status();
    if (deleted_bytes > 0) {
      error = AddContext(
          error, absl::StrFormat("%d deleted bytes are charged until gc.deletion_delay has passed",
                                 deleted_bytes));
    }
    const bool is_mostly_open =
        std::cmp_greater(overhead.open_chunk_count * request.allocate_chunks().chunk_bytes(),
                         overhead.unreferenced_bytes);
    return is_mostly_open ? WithRetryDelay(error, kAllocationRetryDelay) : error;
  }
  // Clients ask for spare chunks, and all of them do so after a fault.
  const int64_t max_count = std::max<int64_t>(
      *available_count - kReservedChunksPerOpenChunk * overhead.open_chunk_count, 1);
  auto& placements = *request.mutable_allocate_chunks()->mutable_placements();
  while (placements.size() > max_count) placements.RemoveLast();
  return absl::OkStatus();
}

void MarkAllocationRefusalTransient(proto::MutationResponse& response) {
  const absl::Status error = DecodeError(response.error());
  if (GetReason(error) != ErrorReason::kQuotaExceeded) return;
  *response.mutable_error() = EncodeError(WithRetryDelay(error, kAllocationRetryDelay));
}

absl::Status CheckLoggable(const proto::MutationRequest& request) {
  if (request.has_refusal()) return absl::InvalidArgumentError("only a leader may set `refusal`");
  return request.ByteSizeLong() > kMaxStringBytes ? CheckStringLengths(request) : absl::OkStatus();
}

}  // namespace rackfs::metadata
