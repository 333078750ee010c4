#include "client/masters/client_session.h"

#include <algorithm>

#include "common/error_proto.h"

namespace rackfs {
namespace {

// The limit of MutationRequest.first_pending_sequence.
constexpr uint64_t kMaxSequenceSpan = 4096;

// Applies until the first reply has supplied the timeout of the session.
constexpr Duration kInitialKeepAliveInterval = 250ms;

constexpr Duration kDiscardRetryDelay = 1s;

// Returns the file that `request` changes or locks, or null.
proto::FileReference* FindChangedFile(proto::MutationRequest& request) {
  if (request.commit().has_file()) return request.mutable_commit()->mutable_file();
  if (request.has_truncate()) return request.mutable_truncate()->mutable_file();
  if (request.has_update_file()) return request.mutable_update_file()->mutable_file();
  return request.has_set_lock() ? request.mutable_set_lock()->mutable_file() : nullptr;
}

}  // namespace

Task<absl::StatusOr<proto::MutationResponse>> ClientSession::ApplyMutation(
    proto::MutationRequest request, MasterCallOptions options) {
  auto mutation = ApplyWithRetries(std::move(request), options);
  if (options.is_continuation || !options.has_effect) return mutation;
  return masters_.GetMutationLimiter().RunOperation(std::move(mutation));
}

Task<absl::StatusOr<proto::MutationResponse>> ClientSession::ApplyWithRetries(
    proto::MutationRequest request, MasterCallOptions options) {
  const TimePoint deadline = options.deadline.value_or(runtime_.GetTime() + timeout_);
  options.deadline = deadline;
  // The masters check the session of a lock only for a file that is named by its id.
  if (proto::FileReference* file = FindChangedFile(request);
      file != nullptr && file->lock_session_id() != 0 && file->file_id() == 0) {
    proto::QueryRequest query;
    query.mutable_get_file_info()->mutable_file()->set_path(file->path());
    const MasterCallOptions query_options = {.is_continuation = true, .deadline = deadline};
    CO_ASSIGN_OR_RETURN(const auto lookup,
                        co_await masters_.SendQuery(std::move(query), query_options));
    file->set_file_id(lookup.file().file_id());
  }
  Backoff backoff;
  while (true) {
    if (session_id_ == 0 || is_closed_) CO_RETURN_IF_ERROR(co_await EnsureOpen(options));
    // A rollback ends every session, and the reply that opens the next one reveals it.
    if (options.rollback_count && options.rollback_count != masters_.GetRollbackCount()) {
      co_return absl::UnavailableError("the masters were restored during the operation");
    }
    if (mirror_run_ && feature_level_ >= kFeatureLevel5 && !request.has_allocate_chunks() &&
        !request.has_release_chunks()) {
      *request.mutable_mirror_run() = *mirror_run_;
    }
    absl::StatusOr<proto::MutationResponse> response = co_await SendInSession(request, options);
    const absl::Status status = response.ok() ? DecodeError(response->error()) : response.status();
    if (status.ok()) co_return response;
    // Neither a logged refusal nor an expiry with nothing in doubt has had an effect.
    const bool is_repeatable =
        response.ok() ? IsRetryable(status) : GetReason(status) == ErrorReason::kSessionExpired;
    if (!is_repeatable) co_return status;
    if (!co_await backoff.WaitForRetry(runtime_, status, deadline)) {
      co_return MakeTimeoutError(timeout_, status);
    }
  }
}

Task<absl::StatusOr<FeatureLevel>> ClientSession::GetFeatureLevel() {
  CO_RETURN_IF_ERROR(co_await EnsureOpen({.deadline = runtime_.GetTime() + timeout_}));
  co_return feature_level_;
}

Task<> ClientSession::DiscardStagingFile(FileId file_id) {
  proto::MutationRequest request;
  request.mutable_discard_staging_files()->add_file_ids(file_id);
  const SessionId session_id = session_id_;
  // A session outlasts an outage of the masters.
  while (true) {
    const auto response = co_await ApplyMutation(request, {});
    if (!IsRetryable(response.status()) || session_id == 0 || session_id_ != session_id) co_return;
    co_await runtime_.Sleep(kDiscardRetryDelay);
  }
}

Task<absl::Status> ClientSession::Close(TimePoint deadline) {
  is_closed_ = true;
  if (session_id_ == 0) co_return absl::OkStatus();
  proto::MutationRequest request;
  request.mutable_close_session();
  const absl::Status status = (co_await SendInSession(request, {.deadline = deadline})).status();
  session_id_ = 0;
  co_return GetReason(status) == ErrorReason::kSessionExpired ? absl::OkStatus() : status;
}

Task<absl::Status> ClientSession::EnsureOpen(MasterCallOptions options) {
  while (session_id_ == 0 && !is_closed_) {
    if (is_opening_) {
      co_await state_change_.WaitUntil([this] { return !is_opening_; });
    } else {
      is_opening_ = true;
      proto::MutationRequest request;
      request.mutable_open_session();
      // A session whose reply is lost expires unused.
      options.has_effect = false;
      const auto response = co_await masters_.CallLeader(kMutateMethod, request, options);
      open_status_ = response.ok() ? DecodeError(response->error()) : response.status();
      if (open_status_.ok() && response->feature_level() == 0) {
        open_status_ = absl::FailedPreconditionError(
            "this client needs masters of release 0.4.0 or later; upgrade the servers");
      }
      if (open_status_.ok()) {
        session_id_ = response->session_id();
        feature_level_ = response->feature_level();
        next_sequence_ = 1;
        pending_sequences_.clear();
        runtime_.Spawn(KeepAlive(session_id_));
      }
      is_opening_ = false;
      state_change_.NotifyAll();
      co_return open_status_;
    }
    // A caller with most of its time left makes an attempt of its own.
    const bool has_time_left = *options.deadline - runtime_.GetTime() > timeout_ / 8;
    if (!IsRetryable(open_status_) || !has_time_left) CO_RETURN_IF_ERROR(open_status_);
  }
  co_return is_closed_ ? absl::CancelledError("the client is closed") : absl::OkStatus();
}

Task<absl::StatusOr<proto::MutationResponse>> ClientSession::SendInSession(
    proto::MutationRequest& request, MasterCallOptions options) {
  const SessionId session_id = session_id_;
  const auto has_sequence = [this, session_id] {
    return session_id_ != session_id || pending_sequences_.empty() ||
           next_sequence_ - *pending_sequences_.begin() < kMaxSequenceSpan;
  };
  if (!co_await state_change_.WaitUntil(has_sequence, *options.deadline)) {
    co_return MakeOverloadedError(
        absl::StrFormat("too many pending mutations: limit=%d", kMaxSequenceSpan), 0s);
  }
  if (session_id_ != session_id) {
    co_return WithReason(absl::FailedPreconditionError("the session has expired"),
                         ErrorReason::kSessionExpired);
  }
  const uint64_t sequence = next_sequence_++;
  pending_sequences_.insert(sequence);
  request.set_session_id(session_id);
  request.set_sequence(sequence);
  request.set_first_pending_sequence(*pending_sequences_.begin());
  if (observer_ != nullptr) observer_->OnMutationStart(request);
  auto response = co_await masters_.SendMutation(request, options);
  if (observer_ != nullptr) observer_->OnMutationEnd(request, response);
  if (session_id_ == session_id) {
    const bool was_first = *pending_sequences_.begin() == sequence;
    pending_sequences_.erase(sequence);
    if (was_first) state_change_.NotifyAll();
  }
  HandleExpiry(session_id, response.status());
  co_return response;
}

Task<> ClientSession::KeepAlive(SessionId session_id) {
  Duration interval = kInitialKeepAliveInterval;
  while (true) {
    co_await runtime_.Sleep(runtime_.AddJitter(interval));
    if (session_id_ != session_id) co_return;
    proto::KeepAliveRequest request;
    request.set_has_slow_write(slow_write_count_ > 0);
    request.set_session_id(session_id);
    const auto response =
        co_await masters_.CallLeader(kKeepAliveMethod, request, {.is_continuation = true});
    HandleExpiry(session_id, response.status());
    if (!response.ok()) continue;
    interval = std::max<Duration>(10ms, 1ms * (response->session_timeout_ms() / 5));
    masters_.RecordMembers(
        {response->master_addresses().begin(), response->master_addresses().end()});
  }
}

void ClientSession::HandleExpiry(SessionId session_id, const absl::Status& status) {
  if (session_id_ != session_id || GetReason(status) != ErrorReason::kSessionExpired) return;
  session_id_ = 0;
  state_change_.NotifyAll();
}

}  // namespace rackfs
