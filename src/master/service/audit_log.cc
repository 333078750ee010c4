#include "master/service/audit_log.h"

#include <algorithm>
#include <memory>
#include <vector>

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "common/metrics.h"

namespace rackfs {
namespace {

// Holds two paths of the greatest length, each byte escaped as four characters.
constexpr size_t kMaxRequestTextBytes = 8 * kMaxPathBytes + kKiB;
// The line of a failure repeats a request that is logged in full, or that had no effect.
constexpr size_t kMaxFailureTextBytes = kKiB;

constexpr Duration kRefusalRecordInterval = 1s;
constexpr int kRefusalRecordBurstCount = 100;

std::string TruncateText(std::string text, size_t max_bytes) {
  if (text.size() <= max_bytes) return text;
  text.resize(max_bytes);
  return text + "...";
}

const google::protobuf::Message* FindOverwrite(const proto::PublishOptions& target) {
  return target.overwrite() ? &target : nullptr;
}

// Adds the path to a reference by id, unless the file is outside the namespace.
void AddCurrentPath(const MetadataState& state, proto::FileReference& file) {
  if (file.file_id() == 0 || !file.path().empty()) return;
  const std::string path = state.GetAbsolutePath("@" + std::to_string(file.file_id()));
  if (path.starts_with('/')) file.set_path(path);
}

// Returns a copy of `operation` whose paths are absolute, without attributes and unknown fields.
std::unique_ptr<google::protobuf::Message> ExpandPaths(const MetadataState& state,
                                                       const google::protobuf::Message& operation) {
  using google::protobuf::FieldDescriptor;
  std::unique_ptr<google::protobuf::Message> copy(operation.New());
  copy->CopyFrom(operation);
  copy->DiscardUnknownFields();
  const google::protobuf::Reflection& reflection = *operation.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(operation, &fields);
  for (const FieldDescriptor* field : fields) {
    if (field->message_type() == proto::Attribute::descriptor())
      reflection.ClearField(copy.get(), field);
    if (field->message_type() == proto::FileReference::descriptor() && !field->is_repeated()) {
      AddCurrentPath(state, dynamic_cast<proto::FileReference&>(
                                *reflection.MutableMessage(copy.get(), field)));
    }
    if (field->type() != FieldDescriptor::TYPE_STRING || field->is_repeated()) continue;
    reflection.SetString(copy.get(), field,
                         state.GetAbsolutePath(reflection.GetString(operation, field)));
  }
  return copy;
}

}  // namespace

const google::protobuf::Message* FindAuditedOperation(const proto::MutationRequest& request) {
  using Request = proto::MutationRequest;
  switch (request.operation_case()) {
    case Request::kCommit:
      return FindOverwrite(request.commit().create());
    case Request::kPublishStagingFile:
      return FindOverwrite(request.publish_staging_file().target());
    case Request::kConcatenate:
      return FindOverwrite(request.concatenate().target());
    case Request::kUpdateFile:
      return request.update_file().has_retain_until_unix_ms() ? &request.update_file() : nullptr;
    case Request::kRename:
    case Request::kTruncate:
    case Request::kRemove:
    case Request::kUndelete:
    case Request::kPurgeTrash:
    case Request::kDiscardStagingFiles:
    case Request::kCreateTeam:
    case Request::kRemoveTeam:
    case Request::kSetQuota:
    case Request::kSetStorageClass:
    case Request::kSetGrant:
    case Request::kCreateAccessKey:
    case Request::kCreateReadOnlyKey:
    case Request::kCreateKeyWithOptions:
    case Request::kRevokeAccessKey:
      return &Request::GetReflection()->GetMessage(
          request, Request::GetDescriptor()->FindFieldByNumber(request.operation_case()));
    default:
      return nullptr;
  }
}

void WriteAuditRecord(const MetadataState& state, const Principal& principal,
                      const google::protobuf::Message& operation, const absl::Status& result) {
  const std::shared_ptr<spdlog::logger> logger = spdlog::get("audit");
  if (logger == nullptr) return;
  // ShortDebugString() and CEscape() escape control characters, so user text cannot forge a line.
  const std::string text = TruncateText(ExpandPaths(state, operation)->ShortDebugString(),
                                        result.ok() ? kMaxRequestTextBytes : kMaxFailureTextBytes);
  const std::string error = TruncateText(std::string(result.message()), kMaxFailureTextBytes);
  logger->info(R"(team="{}" key_id={} operation={} {{{}}} {})",
               absl::CEscape(state.GetTeamName(principal.team_id)), principal.key_id,
               operation.GetDescriptor()->name(), text,
               result.ok() ? "requested" : "error=\"" + absl::CEscape(error) + "\"");
}

void RefusalAuditor::RecordRefusal(const MetadataState& state, const Principal& principal,
                                   const google::protobuf::Message& operation,
                                   const absl::Status& refusal) {
  const TimePoint time = runtime_.GetTime();
  TimePoint& refill_time = refill_times_.try_emplace(principal.team_id, time).first->second;
  if (refill_time - time >= kRefusalRecordBurstCount * kRefusalRecordInterval) {
    static prometheus::Counter& omitted_count =
        GetCounter("rackfs_audit_omitted_refusals_total",
                   "Refused requests that the audit log omitted because of their rate");
    omitted_count.Increment();
    return;
  }
  refill_time = std::max(refill_time, time) + kRefusalRecordInterval;
  WriteAuditRecord(state, principal, operation, refusal);
}

}  // namespace rackfs
