#include "master/audit_log.h"

#include <memory>
#include <vector>

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

namespace rackfs {
namespace {

const google::protobuf::Message* FindOverwrite(const proto::PublishOptions& target) {
  return target.overwrite() ? &target : nullptr;
}

// Returns a copy of `operation` whose paths are absolute.
std::unique_ptr<google::protobuf::Message> ExpandPaths(const MetadataState& state,
                                                       const google::protobuf::Message& operation) {
  using google::protobuf::FieldDescriptor;
  std::unique_ptr<google::protobuf::Message> copy(operation.New());
  copy->CopyFrom(operation);
  const google::protobuf::Reflection& reflection = *operation.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(operation, &fields);
  for (const FieldDescriptor* field : fields) {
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
    case Request::kCreateTeam:
    case Request::kRemoveTeam:
    case Request::kSetQuota:
    case Request::kSetGrant:
    case Request::kCreateAccessKey:
    case Request::kCreateReadOnlyKey:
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
  logger->info(R"(team="{}" key_id={} operation={} {{{}}} {})",
               absl::CEscape(state.GetTeamName(principal.team_id)), principal.key_id,
               operation.GetDescriptor()->name(), ExpandPaths(state, operation)->ShortDebugString(),
               result.ok() ? "requested" : "error=\"" + absl::CEscape(result.message()) + "\"");
}

}  // namespace rackfs
