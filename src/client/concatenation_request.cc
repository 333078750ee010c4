#include "client/concatenation_request.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include <absl/strings/numbers.h>

#include "client/proto_conversion.h"
#include "common/path.h"
#include "protocol/mutation_size.h"

namespace rackfs {
namespace {

// The fields that the session adds to a request.
constexpr size_t kSessionFieldBytes = 33;
constexpr size_t kMaxConcurrentLookupCount = 16;

using FileIdsByPath = std::map<std::string, FileId>;

// Replaces each id. `file_ids` must outlive the task.
Task<absl::Status> LookUpFileIds(ClientContext& context, FileIdsByPath& file_ids) {
  for (auto entry = file_ids.begin(); entry != file_ids.end();) {
    std::vector<Task<absl::StatusOr<proto::QueryResponse>>> lookups;
    for (auto next = entry; next != file_ids.end() && lookups.size() < kMaxConcurrentLookupCount;
         ++next) {
      proto::QueryRequest query;
      query.mutable_get_file_info()->mutable_file()->set_path(next->first);
      lookups.push_back(context.masters.SendQuery(std::move(query), {.is_continuation = true}));
    }
    for (const auto& response : co_await WaitForAll(context.runtime, std::move(lookups))) {
      CO_RETURN_IF_ERROR(response.status());
      (entry++)->second = response->file().file_id();
    }
  }
  co_return absl::OkStatus();
}

// A master has resolved `path`, which may be relative, to `file_id`.
absl::StatusOr<proto::Concatenate::ResolvedPath> EncodeResolvedPath(std::string path,
                                                                    FileId file_id) {
  proto::Concatenate::ResolvedPath resolved;
  resolved.set_file_id(file_id);
  const size_t slash = path.find('/');
  if (FileId directory_id = 0;
      path.starts_with('@') && absl::SimpleAtoi(path.substr(1, slash - 1), &directory_id)) {
    resolved.set_directory_id(directory_id);
    path = slash == std::string::npos ? "/" : path.substr(slash);
  }
  ASSIGN_OR_RETURN(const PathComponents components, SplitPath(path));
  resolved.set_digest(ComputePathDigest(components));
  return resolved;
}

absl::StatusOr<proto::MutationRequest> ReplacePaths(proto::MutationRequest request,
                                                    const FileIdsByPath& file_ids) {
  for (proto::Concatenate::Source& source : *request.mutable_concatenate()->mutable_sources()) {
    if (source.file().file_id() == 0) {
      const std::string& path = source.file().path();
      ASSIGN_OR_RETURN(*source.mutable_resolved_path(),
                       EncodeResolvedPath(path, file_ids.at(path)));
    }
    source.mutable_file()->clear_path();
  }
  return request;
}

// Returns the step for up to `max_source_count` sources from `first_index` on. Moves their ids from
// `discarded_ids` to it, so that each offsets the quota once.
proto::MutationRequest MakeStepRequest(const proto::Concatenate& concatenation, int first_index,
                                       int max_source_count, std::set<FileId>& discarded_ids) {
  proto::MutationRequest request;
  proto::Concatenate& operation = *request.mutable_concatenate();
  const auto& sources = concatenation.sources();
  operation.mutable_sources()->Add(
      sources.begin() + first_index,
      sources.begin() + std::min(first_index + max_source_count, sources.size()));
  for (const proto::Concatenate::Source& source : operation.sources()) {
    const FileId file_id = source.file().file_id();
    if (discarded_ids.erase(file_id) > 0) operation.add_discarded_file_ids(file_id);
  }
  *operation.mutable_step() = concatenation.step();
  if (concatenation.has_target()) {
    operation.mutable_target()->set_path(concatenation.target().path());
  } else {
    operation.set_staging_file_id(concatenation.staging_file_id());
  }
  return request;
}

// Splits `request` into steps if it copies too many extents for one command. It names each source
// by a file id.
Task<absl::StatusOr<proto::MutationResponse>> ApplyInSteps(ClientContext& context,
                                                           proto::MutationRequest request,
                                                           MasterCallOptions options) {
  auto response = co_await context.session.ApplyMutation(request, options);
  const auto max_source_count =
      static_cast<int>(GetDetail(response.status(), ErrorDetail::kMaxSourceCount).value_or(0));
  if (max_source_count <= 0) co_return response;

  proto::Concatenate& concatenation = *request.mutable_concatenate();
  proto::Concatenate::Step& step = *concatenation.mutable_step();
  const MasterCallOptions step_options = {.is_continuation = true,
                                          .rollback_count = options.rollback_count};
  const SessionId session_id = context.session.GetSessionId();
  std::set<FileId> discarded_ids(concatenation.discarded_file_ids().begin(),
                                 concatenation.discarded_file_ids().end());
  // The first step has no source, so a file whose id is lost with the reply is empty.
  response = co_await context.session.ApplyMutation(
      MakeStepRequest(concatenation, 0, 0, discarded_ids), step_options);
  if (!response.ok()) co_return response;
  step.set_prepared_file_id(response->file().file_id());
  step.set_start_version(response->file().version());
  for (int index = 0; response.ok() && index < concatenation.sources_size();
       index += max_source_count) {
    response = co_await context.session.ApplyMutation(
        MakeStepRequest(concatenation, index, max_source_count, discarded_ids), step_options);
  }
  if (response.ok()) {
    step.set_is_final(true);
    options.is_continuation = true;
    response = co_await context.session.ApplyMutation(request, options);
  }
  if (response.ok()) co_return response;
  context.runtime.Spawn(context.session.DiscardStagingFile(step.prepared_file_id()));
  if (GetReason(response.status()) == ErrorReason::kFileChanged &&
      context.session.GetSessionId() != session_id) {
    co_return absl::UnavailableError(absl::StrFormat(
        "the session expired between the steps of the concatenation: session_id=%d", session_id));
  }
  co_return response;
}

// Sends the digests of paths that are too long in total or need several steps, with the same
// effect.
Task<absl::StatusOr<proto::MutationResponse>> SendConcatenation(ClientContext& context,
                                                                proto::MutationRequest request,
                                                                MasterCallOptions options) {
  if (request.ByteSizeLong() + kSessionFieldBytes <= kMaxMutationBytes) {
    auto response = co_await context.session.ApplyMutation(request, options);
    if (!GetDetail(response.status(), ErrorDetail::kMaxSourceCount)) co_return response;
  }
  FileIdsByPath file_ids;
  for (const proto::Concatenate::Source& source : request.concatenate().sources()) {
    if (source.file().file_id() == 0) file_ids[source.file().path()] = 0;
  }
  CO_RETURN_IF_ERROR(co_await LookUpFileIds(context, file_ids));
  const TimePoint deadline = context.GetDeadline();
  while (true) {
    CO_ASSIGN_OR_RETURN(proto::MutationRequest compact_request, ReplacePaths(request, file_ids));
    auto response = co_await ApplyInSteps(context, std::move(compact_request), options);
    const absl::Status& status = response.status();
    if (GetReason(status) != ErrorReason::kFileChanged) co_return response;
    const FileIdsByPath earlier_ids = file_ids;
    CO_RETURN_IF_ERROR(co_await LookUpFileIds(context, file_ids));
    if (file_ids == earlier_ids) co_return response;
    if (context.runtime.GetTime() >= deadline) {
      co_return MakeTimeoutError(context.config.timeout,
                                 absl::UnavailableError("the sources keep being replaced"));
    }
  }
}

}  // namespace

Task<absl::StatusOr<FileInfo>> ApplyConcatenation(ClientContext& context,
                                                  proto::MutationRequest request,
                                                  uint64_t rollback_count) {
  const MasterCallOptions options = {.has_effect = true, .rollback_count = rollback_count};
  CO_ASSIGN_OR_RETURN(const proto::MutationResponse response,
                      co_await SendConcatenation(context, std::move(request), options));
  co_return DecodeFileInfo(response.file());
}

}  // namespace rackfs
