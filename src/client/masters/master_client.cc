#include "client/masters/master_client.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "common/check.h"
#include "common/constants.h"
#include "common/error_proto.h"
#include "common/path.h"

namespace rackfs {
namespace {

// How long a request waits for one master before it is also sent to the next.
constexpr Duration kLeaderFailoverDelay = 250ms;
constexpr Duration kMinQueryFailoverDelay = 50ms;
constexpr Duration kMaxFailoverDelay = 1s;

// Doubles after each attempt that expires.
constexpr Duration kInitialAttemptTimeout = 2s;
constexpr Duration kMaxAttemptTimeout = 30s;

constexpr Duration kQueryAvoidanceTime = 5s;

// journal/master-request-path.md has the measurements.
constexpr RequestBudget::Limits kProbeLimits = {.capacity = 16, .tokens_per_second = 20};
// The pause after each consecutive probe. Tens of thousands of clients probe during an election,
// which they must not delay. journal/many-clients.md has the measurements.
constexpr std::array<Duration, 3> kProbePauses = {0ms, 100ms, 350ms};
// The pause after a query was also sent to a second master. If that one is silent too, both
// probably wait for an election.
constexpr Duration kQueryHedgePause = 1500ms;
// While no leader is known, only one in this many probes changes the master and so needs a
// handshake.
constexpr size_t kProbesPerMaster = 4;
constexpr Duration kMinPostponement = 50ms;
constexpr Duration kMaxPostponement = 250ms;

// Queries move to another master, which may need a new connection, for this many pending calls.
constexpr size_t kPendingCallsPerCost = 2;
// The leader executes every mutation and takes part in every quorum check.
constexpr size_t kLeaderCost = 16;

// A client without a session learns the members of the group from a query this often.
constexpr Duration kMemberRefreshInterval = 2s;
constexpr Duration kIdleMemberRefreshInterval = 5min;

// A larger mutation gains nothing from a batch, and could make it exceed the limit of a command.
constexpr size_t kMaxBatchedMutationBytes = 32 * kKiB;

// Returns true if `error` proves that its attempt was not logged.
bool IsRefusal(const absl::Status& error) {
  switch (GetReason(error)) {
    case ErrorReason::kNotSent:
    case ErrorReason::kNotLeader:
    case ErrorReason::kOverloaded:
    case ErrorReason::kTooFewRacks:
    case ErrorReason::kNoSpace:
    case ErrorReason::kQuotaExceeded:
      return true;
    default:
      return absl::IsUnauthenticated(error) || absl::IsPermissionDenied(error) ||
             absl::IsInvalidArgument(error) || absl::IsFailedPrecondition(error) ||
             absl::IsNotFound(error) || absl::IsUnimplemented(error);
  }
}

// The handshake failed, because either the client or that master has a wrong key.
bool IsKeyMismatch(const absl::Status& error) {
  return absl::IsUnauthenticated(error) && GetReason(error) == ErrorReason::kNotSent;
}

// Ranks retryable errors by how well they explain a timeout.
int GetCauseRank(const absl::Status& error) {
  if (error.ok()) return 0;
  if (IsKeyMismatch(error)) return 3;
  switch (GetReason(error)) {
    case ErrorReason::kTooFewRacks:
    case ErrorReason::kOverloaded:
      return 4;
    case ErrorReason::kNotLeader:
      return 3;
    default:
      return absl::IsDeadlineExceeded(error) ? 1 : 2;
  }
}

}  // namespace

MasterClient::MasterClient(Runtime& runtime, RpcClient& rpc, RequestBudget& retry_budget,
                           const ClientConfig& config)
    : runtime_(runtime),
      rpc_(rpc),
      retry_budget_(retry_budget),
      timeout_(config.timeout),
      query_batcher_(runtime, query_route_.credits, /*combines_backlog=*/true,
                     [this](proto::BatchRequest batch, MasterCallOptions options,
                            CreditWindow::Permit permit) {
                       return CallMasters(kQueryBatchMethod, std::move(batch),
                                          /*needs_leader=*/false, options, std::move(permit));
                     }),
      mutation_batcher_(runtime, leader_route_.credits, /*combines_backlog=*/false,
                        [this](proto::BatchRequest batch, MasterCallOptions options,
                               CreditWindow::Permit permit) {
                          return CallMasters(kMutateBatchMethod, std::move(batch),
                                             /*needs_leader=*/true, options, std::move(permit));
                        }),
      query_limiter_(runtime, retry_budget, BacklogLimiter::GetMetadataOptions(),
                     &query_route_.credits),
      mutation_limiter_(runtime, retry_budget, BacklogLimiter::GetMetadataOptions(),
                        &leader_route_.credits) {
  RACKFS_CHECK(!config.masters.empty());
  RecordMembers(config.masters);
  leader_index_ = query_index_ = runtime_.GetRandomBelow(masters_.size());
}

Task<absl::StatusOr<proto::MutationResponse>> MasterClient::SendMutation(
    const proto::MutationRequest& request, MasterCallOptions options) {
  if (!IsBatchable(request) || request.ByteSizeLong() > kMaxBatchedMutationBytes) {
    co_return co_await CallWithCredit(kMutateMethod, request, /*needs_leader=*/true, options);
  }
  CO_RETURN_IF_ERROR(ValidateStrings(request));
  CO_ASSIGN_OR_RETURN(std::optional<proto::MutationResponse> response,
                      co_await mutation_batcher_.SendRequest<proto::MutationResponse>(
                          request, request.session_id(), options));
  if (response) co_return *std::move(response);
  co_return WithReason(absl::UnknownError("the reply of the master has no result for the mutation"),
                       ErrorReason::kOutcomeUnknown);
}

Task<absl::StatusOr<proto::QueryResponse>> MasterClient::RunQuery(proto::QueryRequest request,
                                                                  MasterCallOptions options) {
  options.deadline = options.deadline.value_or(runtime_.GetTime() + timeout_);
  if (!member_request_time_) runtime_.Spawn(RefreshMembersWhileIdle());
  if (!member_request_time_ ||
      runtime_.GetTime() - *member_request_time_ >= kMemberRefreshInterval) {
    member_request_time_ = runtime_.GetTime();
    request.set_include_master_addresses(true);
  }
  if (IsBatchable(request)) {
    CO_RETURN_IF_ERROR(ValidateStrings(request));
    auto result = co_await query_batcher_.SendRequest<proto::QueryResponse>(
        request, /*session_id=*/0, options);
    const bool has_expired_early = IsRetryable(result.status()) && !IsOverloaded(result.status()) &&
                                   runtime_.GetTime() + kMinQueryFailoverDelay < *options.deadline;
    if (!has_expired_early) CO_RETURN_IF_ERROR(result.status());
    std::optional<proto::QueryResponse> response = std::move(result).value_or(std::nullopt);
    if (response && !response->has_error()) {
      RecordMembers({response->master_addresses().begin(), response->master_addresses().end()});
      co_return *std::move(response);
    }
    if (response) {
      const absl::Status error = DecodeError(response->error());
      if (!error.ok() && !IsRetryable(error)) co_return error;
    }
  }
  // This also repeats a query that its batch did not answer, or answered with a retryable error.
  CO_ASSIGN_OR_RETURN(
      proto::QueryResponse response,
      co_await CallWithCredit(kQueryMethod, std::move(request), /*needs_leader=*/false, options));
  RecordMembers({response.master_addresses().begin(), response.master_addresses().end()});
  co_return response;
}

Task<> MasterClient::RefreshMembersWhileIdle() {
  proto::QueryRequest request;
  request.mutable_get_capacity();
  while (true) {
    co_await runtime_.Sleep(kIdleMemberRefreshInterval);
    (co_await RunQuery(request, {})).IgnoreError();
  }
}

void MasterClient::RecordMembers(std::vector<Address> addresses) {
  if (addresses.empty()) return;
  for (const Address& address : addresses) AddMaster(address);
  const MutexLock lock(members_mutex_);
  member_addresses_ = std::move(addresses);
}

std::vector<Address> MasterClient::GetMemberAddresses() const {
  const MutexLock lock(members_mutex_);
  return member_addresses_;
}

size_t MasterClient::AddMaster(const Address& address) {
  const size_t index = std::ranges::find(masters_, address, &Master::address) - masters_.begin();
  if (index == masters_.size()) masters_.push_back({.address = address});
  return index;
}

absl::Status MasterClient::ValidateStrings(const google::protobuf::Message& request) {
  using google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& reflection = *request.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(request, &fields);
  for (const FieldDescriptor* field : fields) {
    const bool is_repeated = field->is_repeated();
    const int value_count = is_repeated ? reflection.FieldSize(request, field) : 1;
    for (int index = 0; index < value_count; ++index) {
      if (field->type() == FieldDescriptor::TYPE_MESSAGE) {
        RETURN_IF_ERROR(ValidateStrings(is_repeated
                                            ? reflection.GetRepeatedMessage(request, field, index)
                                            : reflection.GetMessage(request, field)));
      } else if (field->type() == FieldDescriptor::TYPE_STRING &&
                 !IsValidUtf8(is_repeated ? reflection.GetRepeatedString(request, field, index)
                                          : reflection.GetString(request, field))) {
        return absl::InvalidArgumentError(absl::StrFormat("%s is not valid UTF-8", field->name()));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status MasterClient::GetUnloggedError(const proto::MutationResponse& response) {
  const absl::Status error = DecodeError(response.error());
  // Both are decided before the result of an earlier attempt is looked up.
  const bool is_unlogged =
      GetReason(error) == ErrorReason::kSessionExpired || absl::IsUnauthenticated(error);
  return is_unlogged ? error : absl::OkStatus();
}

// The mutations of a batch share a session, a key and a command, so the first stands for all.
absl::Status MasterClient::GetUnloggedError(const proto::BatchResponse& response) {
  const auto responses = SplitBatch(response.responses());
  proto::MutationResponse first;
  if (!responses.ok() || responses->empty() ||
      !first.ParseFromArray(responses->front().data(),
                            static_cast<int>(responses->front().size()))) {
    return absl::OkStatus();
  }
  return GetUnloggedError(first);
}

// Keeps to one master, and so to one connection, unless that master is busy or failing.
size_t MasterClient::ChooseQueryMaster() {
  // While no query succeeds, only probes change the master.
  if (query_route_.probe_count > 0) return query_index_;
  const TimePoint now = runtime_.GetTime();
  // Each master has a share for each team, so an overloaded client uses all that answer.
  const bool is_overloaded = query_route_.credits.HasRecentShortage(now);
  const auto get_cost = [&](size_t index) {
    const Master& master = masters_[index];
    const bool has_answered = master.answer_time + kQueryAvoidanceTime > master.avoided_until;
    return std::tuple(master.avoided_until > now && !(is_overloaded && has_answered),
                      master.pending_count / kPendingCallsPerCost +
                          (index == leader_index_ && !is_overloaded ? kLeaderCost : 0));
  };
  // A fixed order would send the clients that leave one master to the same other one.
  const size_t first_index = runtime_.GetRandomBelow(masters_.size());
  for (size_t step = 0; step < masters_.size(); ++step) {
    const size_t index = (first_index + step) % masters_.size();
    if (get_cost(index) < get_cost(query_index_)) query_index_ = index;
  }
  return query_index_;
}

void MasterClient::RecordCompletion(size_t index, const absl::Status& status, bool is_query) {
  --masters_[index].pending_count;
  if (!IsRetryable(status) && !IsKeyMismatch(status)) {
    retry_budget_.RecordSuccess();
    masters_[index].answer_time = runtime_.GetTime();
  } else if (is_query && !IsOverloaded(status)) {
    masters_[index].avoided_until = runtime_.GetTime() + kQueryAvoidanceTime;
  }
}

void MasterClient::ObserveHistory(uint64_t history_version) {
  if (std::exchange(history_version_, history_version).value_or(history_version) ==
      history_version) {
    return;
  }
  ++rollback_count_;
  if (rollback_handler_) rollback_handler_();
}

MasterClient::Route::Route(Runtime& runtime)
    : probe_budget(runtime, kProbeLimits), credits(runtime, {}) {}

bool MasterClient::Route::AdmitProbe(Runtime& runtime, std::optional<Duration> hedge_pause) {
  if (runtime.GetTime() < next_probe_time || !probe_budget.TryConsumeToken()) return false;
  // Silence, unlike a refusal, can be overload.
  if (hedge_pause) probe_count = std::max(probe_count, kProbesPerMaster);
  const Duration pause =
      hedge_pause.value_or(kProbePauses[std::min(probe_count++, kProbePauses.size() - 1)]);
  next_probe_time = runtime.GetTime() + runtime.AddJitter(pause);
  return true;
}

void MasterClient::Route::RecordAnswer() {
  probe_count = 0;
  next_probe_time = TimePoint::min();
}

MasterClient::Call::Call(MasterClient& client, bool needs_leader, const MasterCallOptions& options)
    : client_(client),
      needs_leader_(needs_leader),
      route_(client.GetRoute(needs_leader)),
      options_(options),
      start_time_(client.runtime_.GetTime()),
      deadline_(*options.deadline),
      target_index_(needs_leader ? client.leader_index_ : client.ChooseQueryMaster()),
      attempt_time_(start_time_),
      attempt_timeout_(kInitialAttemptTimeout) {}

// The next call continues a search that has timed out. Otherwise calls with a short timeout could
// all end at the same silent masters.
MasterClient::Call::~Call() {
  if (needs_leader_ && route_.probe_count > 0 && client_.runtime_.GetTime() >= deadline_) {
    client_.leader_index_ = target_index_;
  }
}

bool MasterClient::Call::IsExhausted() const {
  return !final_error_.ok() || client_.runtime_.GetTime() >= deadline_;
}

bool MasterClient::Call::IsAttemptDue() const {
  return !IsExhausted() && client_.runtime_.GetTime() >= attempt_time_;
}

Duration MasterClient::Call::GetFailoverDelay() const {
  return std::clamp(2 * route_.latency.GetUpperBound(),
                    needs_leader_ ? kLeaderFailoverDelay : kMinQueryFailoverDelay,
                    kMaxFailoverDelay);
}

bool MasterClient::Call::IsQueuedAtMaster(TimePoint now) const {
  if (!awaited_index_) return false;
  const TimePoint start_time = start_times_[*awaited_index_];
  const TimePoint answer_time = client_.masters_[*awaited_index_].answer_time;
  // The delay can have grown since the attempt.
  if (answer_time <= start_time) return now < start_time + GetFailoverDelay();
  return now < answer_time + std::max(GetFailoverDelay(), kLeaderFailoverDelay);
}

bool MasterClient::Call::AdmitAttempt() {
  const TimePoint now = client_.runtime_.GetTime();
  const bool is_queued = IsQueuedAtMaster(now);
  const bool has_alternative = known_success_count_ != route_.success_count &&
                               awaited_index_ != route_.successful_master_index;
  if (!is_queued && has_alternative) {
    if (std::exchange(is_postponed_, false)) target_index_ = route_.successful_master_index;
    return true;
  }
  std::optional<Duration> hedge_pause;
  // A new client is more likely to have met two masters that are down.
  const bool suspects_election = !needs_leader_ && route_.success_count > 0;
  if (awaited_index_) hedge_pause = suspects_election ? kQueryHedgePause : kProbePauses.back();
  is_postponed_ = is_queued || !route_.AdmitProbe(client_.runtime_, hedge_pause);
  if (is_postponed_) {
    const Duration delay = std::clamp((now - start_time_) / 8, kMinPostponement, kMaxPostponement);
    attempt_time_ = now + client_.runtime_.AddJitter(delay);
  }
  return !is_postponed_;
}

TimePoint MasterClient::Call::GetWakeupTime() const {
  const TimePoint time = std::min(attempt_time_, deadline_);
  // Pending attempts end by `deadline_` at the latest.
  return IsExhausted() ? client_.runtime_.GetTime() + 10ms : time;
}

TimePoint MasterClient::Call::RecordAttempt() {
  const TimePoint now = client_.runtime_.GetTime();
  if (awaited_index_ && !needs_leader_) {
    client_.masters_[*awaited_index_].avoided_until = now + kQueryAvoidanceTime;
  }
  known_success_count_ = route_.success_count;
  ++client_.masters_[target_index_].pending_count;
  start_times_.resize(client_.masters_.size());
  start_times_[target_index_] = now;
  if (!needs_leader_) client_.query_index_ = target_index_;
  awaited_index_ = target_index_;
  referring_index_.reset();
  target_index_ = ChooseHedgeTarget();
  attempt_time_ = now + GetFailoverDelay();
  return std::min(deadline_, now + attempt_timeout_);
}

bool MasterClient::Call::HasAttempted(size_t master_index) const {
  return master_index < start_times_.size() && start_times_[master_index] != TimePoint();
}

std::optional<size_t> MasterClient::Call::FindUnattemptedMaster(size_t master_index) const {
  for (size_t step = 1; step < client_.masters_.size(); ++step) {
    const size_t index = (master_index + step) % client_.masters_.size();
    if (!HasAttempted(index)) return index;
  }
  return std::nullopt;
}

size_t MasterClient::Call::ChooseHedgeTarget() const {
  // The master that answers queries knows the leader and needs no handshake.
  const size_t query_index = client_.query_route_.successful_master_index;
  if (needs_leader_ && client_.query_route_.success_count > 0 && !HasAttempted(query_index) &&
      client_.runtime_.GetTime() <
          client_.masters_[query_index].answer_time + kQueryAvoidanceTime) {
    return query_index;
  }
  // A follower is most often silent because the leader is.
  const size_t index = (target_index_ + 1) % client_.masters_.size();
  const bool skips_leader =
      !needs_leader_ && index == client_.leader_index_ && route_.probe_count == 0;
  return skips_leader ? (index + 1) % client_.masters_.size() : index;
}

void MasterClient::Call::SkipTarget() {
  target_index_ = std::exchange(referring_index_, std::nullopt)
                      .value_or((target_index_ + 1) % client_.masters_.size());
  attempt_time_ = client_.runtime_.GetTime() + client_.runtime_.AddJitter(kLeaderFailoverDelay / 2);
}

void MasterClient::Call::RecordSuccess(size_t master_index) {
  ++route_.success_count;
  route_.RecordAnswer();
  route_.successful_master_index = master_index;
  if (needs_leader_) {
    client_.leader_index_ = master_index;
  } else {
    client_.masters_[master_index].avoided_until = {};
  }
  // The late reply of a master that was passed over does not count.
  route_.latency.RecordLatency(client_.runtime_.GetTime() - start_times_[master_index]);
}

void MasterClient::Call::RecordFailure(size_t master_index, const absl::Status& error) {
  if (!IsRefusal(error)) is_in_doubt_ = true;
  if (IsOverloaded(error) || GetReason(error) == ErrorReason::kTooFewRacks) route_.RecordAnswer();
  if (!final_error_.ok()) return;
  if (IsKeyMismatch(error)) key_mismatch_indexes_.insert(master_index);
  const bool is_final = IsKeyMismatch(error)
                            ? 2 * key_mismatch_indexes_.size() > client_.masters_.size()
                            : !IsRetryable(error);
  if (is_final ||
      (IsOverloaded(error) && !options_.is_continuation && !(options_.has_effect && is_in_doubt_) &&
       !client_.retry_budget_.TryConsumeToken())) {
    final_error_ = error;
    return;
  }
  if (GetCauseRank(error) >= GetCauseRank(cause_)) cause_ = error;
  if (absl::IsDeadlineExceeded(error)) {
    attempt_timeout_ = std::min(2 * attempt_timeout_, kMaxAttemptTimeout);
  }
  // The hint of a master that was passed over is news if it names a master without an attempt.
  const std::optional<std::string> hint = needs_leader_ ? GetLeaderHint(error) : std::nullopt;
  const size_t hinted_index = hint ? client_.AddMaster(*hint) : master_index;
  if (master_index == awaited_index_ || !HasAttempted(hinted_index))
    ChooseNextTarget(master_index, error);
}

void MasterClient::Call::ChooseNextTarget(size_t master_index, const absl::Status& error) {
  awaited_index_.reset();
  is_postponed_ = false;
  route_.next_probe_time =
      std::min(route_.next_probe_time, client_.runtime_.GetTime() + kProbePauses.back());
  const bool is_from_leader =
      needs_leader_ && (GetReason(error) == ErrorReason::kTooFewRacks ||
                        (IsOverloaded(error) && master_index == client_.leader_index_));
  const bool lacks_leader =
      GetReason(error) == ErrorReason::kNotLeader && (!needs_leader_ || !GetLeaderHint(error));
  const bool should_stay = route_.probe_count % kProbesPerMaster != 0;
  const std::string hint = needs_leader_ ? GetLeaderHint(error).value_or("") : "";
  // A new client tries each master once before it assumes an election: its configuration can list
  // replaced masters, which are down or never know a leader.
  const bool is_first_search =
      route_.success_count == 0 && (lacks_leader || GetReason(error) == ErrorReason::kNotSent);
  const std::optional<size_t> unattempted_index = FindUnattemptedMaster(master_index);
  if (is_first_search && unattempted_index) {
    target_index_ = *unattempted_index;
  } else if (is_from_leader || (lacks_leader && should_stay)) {
    target_index_ = master_index;
  } else if (!hint.empty() && (failure_count_ % 4 != 3 || !HasAttempted(client_.AddMaster(hint)))) {
    // Some hints are passed over, so that two masters that name each other cannot trap the call.
    target_index_ = client_.AddMaster(hint);
    if (should_stay) referring_index_ = master_index;
    if (target_index_ != client_.leader_index_) known_success_count_.reset();
  } else if (needs_leader_) {
    target_index_ = client_.runtime_.GetRandomBelow(client_.masters_.size());
    if (target_index_ == master_index) target_index_ = (master_index + 1) % client_.masters_.size();
  }
  attempt_time_ = client_.runtime_.GetTime();
  if (++failure_count_ > client_.masters_.size() || is_from_leader || IsOverloaded(error)) {
    attempt_time_ += backoff_.GetNextDelay(client_.runtime_, error);
  }
}

absl::Status MasterClient::Call::GetError() const {
  absl::Status error =
      final_error_.ok()
          ? MakeTimeoutError(client_.timeout_,
                             cause_.ok() ? absl::UnavailableError("no master was reached") : cause_)
          : final_error_;
  // For the application, kNotSent implies a retryable error.
  if (GetReason(error) == ErrorReason::kNotSent && !IsRetryable(error)) {
    error = WithReason(error, ErrorReason::kNone);
  }
  if (!options_.has_effect || !is_in_doubt_) return error;
  return WithReason(absl::UnknownError(absl::StrFormat(
                        "the operation may or may not have been applied: %s", error.message())),
                    ErrorReason::kOutcomeUnknown);
}

}  // namespace rackfs
