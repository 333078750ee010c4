#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <type_traits>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "client/backlog_limiter.h"
#include "client/masters/attempt_set.h"
#include "client/masters/credit_window.h"
#include "client/masters/relay_client.h"
#include "client/masters/request_batcher.h"
#include "client/retry.h"
#include "common/mutex.h"
#include "protocol/master_methods.h"
#include "rackfs/client_config.h"
#include "rpc/rpc_client.h"

namespace rackfs {

// Sends requests to the masters, and retries them on one master after another until a deadline.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
class MasterClient {
 public:
  MasterClient(Runtime& runtime, RpcClient& rpc, RequestBudget& retry_budget,
               const ClientConfig& config);

  // Any master answers a query.
  Task<absl::StatusOr<proto::QueryResponse>> SendQuery(proto::QueryRequest request,
                                                       MasterCallOptions options = {}) {
    auto query = RunQuery(std::move(request), options);
    if (options.is_continuation) return query;
    return query_limiter_.RunOperation(std::move(query));
  }

  // Returns the logged result of `request`, which must outlive the call. Requires a deadline.
  Task<absl::StatusOr<proto::MutationResponse>> SendMutation(const proto::MutationRequest& request,
                                                             MasterCallOptions options);

  // Needs no credit, so that keep-alives and administration do not wait behind a backlog.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallLeader(Method<Request, Response> method, Request request,
                                            MasterCallOptions options = {}) {
    return CallMasters(method, std::move(request), /*needs_leader=*/true, options);
  }

  // For a request that needs neither the leader nor a credit.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallAnyMaster(Method<Request, Response> method, Request request,
                                               MasterCallOptions options) {
    return CallMasters(method, std::move(request), /*needs_leader=*/false, options);
  }

  // Makes one attempt, on the master that answered the latest call for the leader.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Message<Response>>> CallKnownLeader(Method<Request, Response> method,
                                                          Request request, TimePoint deadline) {
    return relay_.Call(method, masters_[leader_index_].address, std::move(request), deadline);
  }

  BacklogLimiter& GetQueryLimiter() { return query_limiter_; }
  BacklogLimiter& GetMutationLimiter() { return mutation_limiter_; }

  // Returns the index of the master at `address`, which is added if it is unknown.
  size_t AddMaster(const Address& address);

  // Adds the current members of the group, as a master has reported them.
  void RecordMembers(std::vector<Address> addresses);
  // Returns those, or the configured masters. Thread-safe.
  std::vector<Address> GetMemberAddresses() const;

  // Increases when a reply shows that the masters were restored or rolled back. Whatever they
  // answered or acknowledged at a lower count may no longer be true.
  uint64_t GetRollbackCount() const { return rollback_count_; }

  // `handler` is called after each increase, before the caller of that request gets its reply.
  void SetRollbackHandler(std::function<void()> handler) { rollback_handler_ = std::move(handler); }

  // For the `history_version` of a reply that has bypassed this class.
  void ObserveHistory(uint64_t history_version);

 private:
  struct Master {
    Address address;
    size_t pending_count = 0;
    // Queries go elsewhere until then.
    TimePoint avoided_until;
    // The latest reply that was not a retryable error.
    TimePoint answer_time;
  };

  // What the queries, or the calls to the leader, have learned. While none of them succeeds, only a
  // few are repeated, so that the load on the masters does not grow with the backlog of an outage.
  struct Route {
    explicit Route(Runtime& runtime);

    // Returns true, and counts the probe, if another attempt may search for a working master.
    // `hedge_pause` is set if the probe passes over a silent master, and delays the next one.
    bool AdmitProbe(Runtime& runtime, std::optional<Duration> hedge_pause);
    // A master has executed a call, or has refused it for a reason that no other master would lack.
    void RecordAnswer();

    RequestBudget probe_budget;
    // The probes since the last answer, and the earliest time of the next one.
    size_t probe_count = 0;
    TimePoint next_probe_time = TimePoint::min();
    CreditWindow credits;
    LatencyEstimator latency{50ms};
    uint64_t success_count = 0;
    size_t successful_master_index = 0;
  };

  // Decides where and when one request is attempted next, and what its failures add up to.
  class Call {
   public:
    Call(MasterClient& client, bool needs_leader, const MasterCallOptions& options);
    ~Call();

    // True if an attempt on GetTargetIndex() is due.
    bool IsAttemptDue() const;
    // Returns false, and postpones the attempt that is due, if the route does not allow it.
    bool AdmitAttempt();
    size_t GetTargetIndex() const { return target_index_; }
    TimePoint GetWakeupTime() const;

    // Returns the deadline of the attempt.
    TimePoint RecordAttempt();
    // Passes over a target that has not answered its previous attempt yet.
    void SkipTarget();
    void RecordSuccess(size_t master_index);
    void RecordFailure(size_t master_index, const absl::Status& error);

    // True if no further attempt will start.
    bool IsExhausted() const;
    // True if the result of a pending attempt could change the error.
    bool NeedsPendingResults() const { return options_.has_effect || final_error_.ok(); }
    absl::Status GetError() const;

   private:
    Duration GetFailoverDelay() const;
    // True if the awaited master is probably busy and not lost, so that a copy would only add load.
    bool IsQueuedAtMaster(TimePoint now) const;
    bool HasAttempted(size_t master_index) const;
    // Returns the first master without an attempt after `master_index`, in cyclic order.
    std::optional<size_t> FindUnattemptedMaster(size_t master_index) const;
    // Returns the master to try if the current target stays silent.
    size_t ChooseHedgeTarget() const;
    void ChooseNextTarget(size_t master_index, const absl::Status& error);

    MasterClient& client_;
    bool needs_leader_;
    Route& route_;
    // Route::success_count at the latest attempt, or nullopt if the next one needs no admission.
    std::optional<uint64_t> known_success_count_;
    bool is_postponed_ = false;
    MasterCallOptions options_;
    TimePoint start_time_;
    TimePoint deadline_;
    size_t target_index_;
    TimePoint attempt_time_;
    // The master whose reply is awaited until `attempt_time_`.
    std::optional<size_t> awaited_index_;
    // The master whose hint named the target. It is asked again while the target is silent.
    std::optional<size_t> referring_index_;
    // The start of the latest attempt on each master.
    absl::InlinedVector<TimePoint, 8> start_times_;
    // The masters that refused the key. The call fails once they are a majority.
    std::set<size_t> key_mismatch_indexes_;
    size_t failure_count_ = 0;
    Duration attempt_timeout_;
    Backoff backoff_;
    bool is_in_doubt_ = false;
    // The most informative retryable error so far.
    absl::Status cause_;
    absl::Status final_error_;
  };

  // Sends one query or mutation outside a batch. Requires a deadline.
  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallWithCredit(Method<Request, Response> method, Request request,
                                                bool needs_leader, MasterCallOptions options) {
    CreditWindow& credits = GetRoute(needs_leader).credits;
    co_await credits.WaitForCredit(*options.deadline);
    co_return co_await CallMasters(method, std::move(request), needs_leader, options,
                                   credits.TakeCredits(1));
  }

  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> CallMasters(Method<Request, Response> method, Request request,
                                             bool needs_leader, MasterCallOptions options,
                                             CreditWindow::Permit permit = nullptr) {
    CO_RETURN_IF_ERROR(ValidateStrings(request));
    options.deadline = options.deadline.value_or(runtime_.GetTime() + timeout_);
    Call call(*this, needs_leader, options);
    AttemptSet<absl::StatusOr<Response>> attempts(runtime_);
    while (!call.IsExhausted() || (attempts.GetPendingCount() > 0 && call.NeedsPendingResults())) {
      if (call.IsAttemptDue() && call.AdmitAttempt()) {
        const size_t index = call.GetTargetIndex();
        if (attempts.IsPending(index)) {
          call.SkipTarget();
        } else {
          attempts.StartAttempt(index, SendAttempt(method, index, request, call.RecordAttempt()));
        }
      }
      auto completion = co_await attempts.WaitForCompletion(call.GetWakeupTime());
      if (!completion) continue;
      if (completion->result.ok()) {
        call.RecordSuccess(completion->target_index);
        if constexpr (requires { &Response::credit_count; }) {
          GetRoute(needs_leader)
              .credits.RecordGrant(completion->target_index, completion->result->credit_count());
        }
        co_return std::move(completion->result);
      }
      // A call that fails for a reason of its own must not block the others.
      if (attempts.GetPendingCount() == 0 && !IsOverloaded(completion->result.status()))
        permit.reset();
      call.RecordFailure(completion->target_index, completion->result.status());
    }
    co_return call.GetError();
  }

  template <typename Request, typename Response>
  Task<absl::StatusOr<Response>> SendAttempt(Method<Request, Response> method, size_t index,
                                             Request request, TimePoint deadline) {
    const bool is_query = method.id == kQueryMethod.id || method.id == kQueryBatchMethod.id;
    const Address& address = masters_[index].address;
    auto attempt = is_query ? rpc_.Call(method, address, std::move(request), {deadline})
                            : relay_.Call(method, address, std::move(request), deadline);
    absl::StatusOr<Message<Response>> reply = co_await attempt;
    RecordCompletion(index, reply.status(), is_query);
    if (!reply.ok()) co_return reply.status();
    if constexpr (requires { &Response::history_version; }) {
      if (!reply->header.has_history_version()) {
        co_return absl::FailedPreconditionError(
            "this client needs masters of release 0.3.0 or later; upgrade them: address=" +
            address);
      }
      ObserveHistory(reply->header.history_version());
    }
    if (!is_query) CO_RETURN_IF_ERROR(GetUnloggedError(reply->header));
    co_return std::move(reply->header);
  }

  Task<absl::StatusOr<proto::QueryResponse>> RunQuery(proto::QueryRequest request,
                                                      MasterCallOptions options);

  // Returns InvalidArgument for a string field that is not UTF-8, which Protobuf cannot carry.
  static absl::Status ValidateStrings(const google::protobuf::Message& request);

  // Returns the error inside a response that, like an RPC error, resolves no earlier attempt.
  static absl::Status GetUnloggedError(const proto::MutationResponse& response);
  static absl::Status GetUnloggedError(const proto::BatchResponse& response);
  static absl::Status GetUnloggedError(const google::protobuf::Message& /*response*/) { return {}; }

  Route& GetRoute(bool needs_leader) { return needs_leader ? leader_route_ : query_route_; }
  Task<> RefreshMembersWhileIdle();
  size_t ChooseQueryMaster();
  void RecordCompletion(size_t index, const absl::Status& status, bool is_query);

  Runtime& runtime_;
  RpcClient& rpc_;
  RelayClient relay_{runtime_, rpc_};
  RequestBudget& retry_budget_;
  Duration timeout_;
  std::vector<Master> masters_;
  mutable Mutex members_mutex_;
  std::vector<Address> member_addresses_ ABSL_GUARDED_BY(members_mutex_);
  // When a query last asked for the members.
  std::optional<TimePoint> member_request_time_;
  Route leader_route_{runtime_};
  Route query_route_{runtime_};
  size_t leader_index_ = 0;
  size_t query_index_ = 0;
  std::optional<uint64_t> history_version_;
  uint64_t rollback_count_ = 0;
  std::function<void()> rollback_handler_;
  RequestBatcher query_batcher_;
  RequestBatcher mutation_batcher_;
  BacklogLimiter query_limiter_;
  BacklogLimiter mutation_limiter_;
};

}  // namespace rackfs
