#include "metadata/mutations/client_commands.h"

#include <vector>

#include "common/error_proto.h"
#include "common/status.h"
#include "metadata/changes/mirror_support.h"
#include "metadata/feature_level_fields.h"
#include "metadata/metadata_limits.h"
#include "metadata/mutations/mutation.h"
#include "metadata/queries/file_prefetching.h"
#include "protocol/request_batch.h"

namespace rackfs::metadata {
namespace {

// Exceeds every successful result, and every refusal of a request with strings of valid lengths.
constexpr size_t kMaxRepeatedResultBytes = 64 * kKiB;

std::string EncodeRefusal(const absl::Status& status) {
  proto::MutationResponse response;
  *response.mutable_error() = EncodeError(status);
  return response.SerializeAsString();
}

// A batch can repeat one result in each of its requests, so copying a large one would take
// unbounded time and memory. Such a result is a refusal that quotes an oversized string, which only
// a leader of release 0.2.0 or earlier logs. The state keeps it unchanged.
std::string RepeatResult(const std::string& result) {
  if (result.size() <= kMaxRepeatedResultBytes) return result;
  return EncodeRefusal(absl::InvalidArgumentError(absl::StrFormat(
      "the request was refused with an oversized error: result_bytes=%d", result.size())));
}

Principal GetPrincipal(const proto::ClientCommand& command) {
  return {command.is_server(), command.team_id(), command.key_id()};
}

absl::Status Authenticate(const Tables& tables, const proto::ClientCommand& command) {
  return tables.teams.Authenticate(GetPrincipal(command));
}

std::string OpenSession(Tables& tables, const proto::ClientCommand& command) {
  if (const absl::Status status = Authenticate(tables, command); !status.ok()) {
    return EncodeRefusal(status);
  }
  if (const absl::Status status = tables.cluster.CheckNotFrozen(); !status.ok()) {
    return EncodeRefusal(status);
  }
  if (tables.sessions.GetSessionCount(GetCaller(command)) >= kMaxTeamSessions) {
    return EncodeRefusal(MakeOverloadedError(
        absl::StrFormat("the team has reached its limit of %d sessions", kMaxTeamSessions),
        kRetryDelay));
  }
  proto::MutationResponse response;
  response.set_session_id(tables.IssueSequence());
  Session& session = tables.sessions.AddSession(response.session_id(), GetCaller(command));
  session.is_read_only = IsReadOnlyKey(command.key_id());
  if (IsRestricted(tables.teams.GetKeyOptions(GetPrincipal(command)))) {
    session.restricted_key_id = command.key_id();
  }
  return response.SerializeAsString();
}

// These refusals are not recorded: every later copy of the request is refused as well.
absl::Status ValidateSequence(const Tables& tables, const proto::ClientCommand& command,
                              const proto::MutationRequest& request) {
  const Session* session = tables.sessions.FindSession(request.session_id());
  if (session == nullptr || session->team_id != GetCaller(command) ||
      !MatchesSessionKey(tables, *session, GetPrincipal(command))) {
    return WithReason(absl::FailedPreconditionError(absl::StrFormat(
                          "session %d has expired or does not exist", request.session_id())),
                      ErrorReason::kSessionExpired);
  }
  if (request.sequence() == 0 || request.first_pending_sequence() > request.sequence() ||
      request.sequence() - request.first_pending_sequence() > kMaxPendingSequences) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "sequence must be positive and 0 to %d above first_pending_sequence: sequence=%d "
        "first_pending_sequence=%d",
        kMaxPendingSequences, request.sequence(), request.first_pending_sequence()));
  }
  if (request.sequence() < session->first_pending_sequence) {
    return WithReason(absl::UnknownError(absl::StrFormat(
                          "the result has been discarded: sequence=%d first_pending_sequence=%d",
                          request.sequence(), session->first_pending_sequence)),
                      ErrorReason::kOutcomeUnknown);
  }
  return absl::OkStatus();
}

bool IsAllowedForReadOnlyKey(const proto::MutationRequest& request) {
  if (request.has_hold_tree()) return true;
  const proto::SetLock& change = request.set_lock();
  return request.has_set_lock() &&
         (change.is_test() || change.lock().mode() != proto::FileLock::MODE_EXCLUSIVE);
}

absl::Status ExecuteRequest(Tables& tables, const proto::ClientCommand& command,
                            const proto::MutationRequest& request, int64_t time_unix_ms,
                            proto::MutationResponse& response) {
  const SessionId session_id = request.session_id();
  RETURN_IF_ERROR(Authenticate(tables, command));
  if (request.has_close_session()) {
    EndSession(tables, session_id, time_unix_ms);
    return absl::OkStatus();
  }
  if (IsReadOnlyKey(command.key_id()) && !IsAllowedForReadOnlyKey(request)) {
    return absl::PermissionDeniedError(absl::StrFormat(
        "permission denied: the access key is read-only: key_id=%d", command.key_id()));
  }
  // Until the next epoch, a new session, key or file could get an id of the lost history.
  RETURN_IF_ERROR(tables.cluster.CheckNotFrozen());
  if (tables.sessions.FindSession(session_id)->result_bytes > kMaxSessionResultBytes) {
    return MakeOverloadedError(absl::StrFormat("the pending results of the session exceed %d bytes",
                                               kMaxSessionResultBytes),
                               kRetryDelay);
  }
  if (request.has_mirror_run()) {
    RETURN_IF_ERROR(CheckMirrorRun(tables, GetCaller(command),
                                   tables.teams.GetKeyOptions(GetPrincipal(command)).path(),
                                   request.mirror_run()));
  }
  return Mutation(tables, GetCaller(command), command.is_server(), session_id, time_unix_ms,
                  response)
      .ExecuteWithKey(request, command.key_id(), tables.teams.GetKeyOptions(GetPrincipal(command)));
}

// Returns a serialized MutationResponse. Adds to `committed_bytes` if it applies a commit.
std::string ApplyRequest(Tables& tables, const proto::ClientCommand& command,
                         const proto::MutationRequest& request, int64_t time_unix_ms,
                         google::protobuf::Arena& arena, uint64_t& committed_bytes) {
  if (request.has_open_session()) return OpenSession(tables, command);
  if (const absl::Status status = ValidateSequence(tables, command, request); !status.ok()) {
    return EncodeRefusal(status);
  }

  // The lookup precedes authentication: after a revocation, a retry must still learn that its first
  // attempt took effect.
  Session& session = tables.sessions.GetMutable(request.session_id());
  tables.sessions.AdvanceFirstPending(session, request.first_pending_sequence());
  if (const auto result = session.results.find(request.sequence());
      result != session.results.end()) {
    return RepeatResult(result->second);
  }

  auto& response = *google::protobuf::Arena::CreateMessage<proto::MutationResponse>(&arena);
  const absl::Status status = ExecuteRequest(tables, command, request, time_unix_ms, response);
  if (status.ok()) committed_bytes += CountCommittedBytes(request);
  std::string result = status.ok() ? response.SerializeAsString() : EncodeRefusal(status);
  const bool is_closed = status.ok() && request.has_close_session();
  if (!is_closed) tables.sessions.AddResult(session, request.sequence(), result);
  return result;
}

std::string ApplyBatch(Tables& tables, const proto::ClientCommand& command, int64_t time_unix_ms,
                       google::protobuf::Arena& arena) {
  proto::BatchResponse response;
  // The leader has refused a malformed batch.
  const auto messages = SplitBatch(command.batch());
  if (!messages.ok()) return response.SerializeAsString();
  // A malformed request becomes an empty one, which is not batchable.
  std::vector<const proto::MutationRequest*> requests;
  std::vector<const proto::FileReference*> files;
  for (const std::string_view bytes : *messages) {
    auto* request = google::protobuf::Arena::CreateMessage<proto::MutationRequest>(&arena);
    ParseLoggedMessage(bytes, tables.cluster.GetFeatureLevel(), *request);
    requests.push_back(request);
    if (request->commit().has_file()) files.push_back(&request->commit().file());
  }
  PrefetchFiles(tables, files);

  uint64_t committed_bytes = 0;
  for (const proto::MutationRequest* request : requests) {
    AppendToBatch(
        IsBatchable(*request)
            ? ApplyRequest(tables, command, *request, time_unix_ms, arena, committed_bytes)
            : EncodeRefusal(absl::InvalidArgumentError(
                  "the mutation is malformed, or its operation is not allowed in a batch")),
        *response.mutable_responses());
  }
  response.set_committed_bytes(committed_bytes);
  return response.SerializeAsString();
}

}  // namespace

TeamId GetCaller(const proto::ClientCommand& command) {
  return command.is_server() ? kAdministratorTeamId : command.team_id();
}

// The open chunks of a session would let another key read what it has written.
bool MatchesSessionKey(const Tables& tables, const Session& session, const Principal& principal) {
  if (session.restricted_key_id != 0) return session.restricted_key_id == principal.key_id;
  return session.is_read_only == IsReadOnlyKey(principal.key_id) &&
         !IsRestricted(tables.teams.GetKeyOptions(principal));
}

std::string ApplyClientCommand(Tables& tables, const proto::ClientCommand& command,
                               int64_t time_unix_ms, google::protobuf::Arena& arena) {
  if (command.has_batch()) return ApplyBatch(tables, command, time_unix_ms, arena);
  uint64_t committed_bytes = 0;
  return ApplyRequest(tables, command, command.request(), time_unix_ms, arena, committed_bytes);
}

bool HasRecordedResult(const Tables& tables, const proto::MutationRequest& request) {
  const Session* session = tables.sessions.FindSession(request.session_id());
  return !request.has_open_session() && session != nullptr &&
         session->results.contains(request.sequence());
}

uint64_t CountCommittedBytes(const proto::MutationRequest& request) {
  uint64_t byte_count = 0;
  for (const proto::Extent& extent : request.commit().extents()) byte_count += extent.length();
  return byte_count;
}

void EndSession(Tables& tables, SessionId session_id, int64_t time_unix_ms) {
  if (tables.sessions.FindSession(session_id) == nullptr) return;
  tables.locks.ReleaseSessionLocks(session_id);
  EndSessionHolds(tables, session_id);
  tables.sessions.RemoveSession(session_id);
  tables.cluster.ReleaseSessionChunks(session_id);
  const auto& staging = tables.inodes.GetIndexes().session_staging;
  FileTree tree(tables, time_unix_ms);
  while (staging.contains(session_id)) tree.ReleaseInode(*staging.at(session_id).begin());
}

}  // namespace rackfs::metadata
