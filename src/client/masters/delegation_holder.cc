#include "client/masters/delegation_holder.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/error_proto.h"
#include "common/mutex.h"
#include "protocol/delegation_limits.h"
#include "rackfs/fork_detector.h"

namespace rackfs {
namespace {

// A request that waits for the log does not delay the confirmation of a recall.
constexpr size_t kMaxSenderCount = 4;

// After this time without a response from the known leader, the other masters are asked.
constexpr Duration kLeaderTimeout = 3 * kDelegationPollDelay;

// Returns zero unless `request` changes the content of a file that it names by id.
FileId GetChangedFileId(const proto::MutationRequest& request) {
  if (request.has_append_staging_file()) return request.append_staging_file().file_id();
  return (request.has_truncate() ? request.truncate().file() : request.commit().file()).file_id();
}

}  // namespace

class DelegationHolder::Delegation : public ReadDelegation,
                                     public std::enable_shared_from_this<Delegation> {
 public:
  struct Lease {
    void RevokeReadRight() {
      has_read_right = false;
      ++revocation_count;
    }

    // Zero until the first grant.
    uint64_t epoch = 0;
    TimePoint expiry_time = TimePoint::min();
    bool has_read_right = false;
    uint64_t revocation_count = 0;
    bool has_own_change = false;
    // The newest version that the leader has reported, and that the cache has confirmed.
    uint64_t recalled_version = 0;
    uint64_t confirmed_version = 0;
    // Set until the first state after a rollback has been reported.
    bool is_rolled_back = false;
  };

  Delegation(DelegationHolder& holder, FileId delegated_file_id,
             std::function<void()> recall_callback)
      : file_id(delegated_file_id),
        on_recall(std::move(recall_callback)),
        first_grant(holder.context_.runtime),
        holder_(holder) {}

  std::optional<ContentState> GetCurrentState() const override {
    // Recalls reach only the parent process.
    if (fork_detector.IsInherited()) return std::nullopt;
    const MutexLock lock(mutex_);
    if (!lease_.has_read_right || lease_.has_own_change ||
        holder_.get_time_() >= lease_.expiry_time) {
      return std::nullopt;
    }
    return state_;
  }

  bool IsConfirmationCurrent() const override {
    if (fork_detector.IsInherited()) return false;
    const MutexLock lock(mutex_);
    return holder_.get_time_() < confirmation_expiry_time_;
  }

  ContentState GetLatestState() const override {
    const MutexLock lock(mutex_);
    return state_;
  }

  void ObserveState(const ContentState& state) override {
    const MutexLock lock(mutex_);
    if (state.version > state_.version) state_ = state;
  }

  void ConfirmVersion(uint64_t version) override {
    bool is_recalled = false;
    UpdateLease([&](Lease& lease) {
      is_recalled = lease.confirmed_version < lease.recalled_version;
      lease.confirmed_version = std::max(lease.confirmed_version, version);
    });
    if (!is_recalled) return;
    holder_.context_.runtime.Post([&holder = holder_, self = weak_from_this()] {
      if (const auto delegation = self.lock()) holder.RequestConfirmation(delegation->id);
    });
  }

  void ForgetVersions() {
    const MutexLock lock(mutex_);
    state_.version = 0;
    lease_ = {.revocation_count = lease_.revocation_count + 1, .is_rolled_back = true};
    confirmation_expiry_time_ = TimePoint::min();
  }

  Lease GetLease() const {
    const MutexLock lock(mutex_);
    return lease_;
  }

  void UpdateLease(absl::FunctionRef<void(Lease&)> update) {
    const MutexLock lock(mutex_);
    update(lease_);
    // A renewal does not extend the time for which the leader waits for a confirmation.
    if (lease_.confirmed_version >= lease_.recalled_version) {
      confirmation_expiry_time_ = lease_.expiry_time;
    }
  }

  const ForkDetector fork_detector;

  // These belong to the runtime.
  uint64_t id = 0;
  const FileId file_id;
  const std::function<void()> on_recall;
  const Promise<absl::Status> first_grant;

 private:
  DelegationHolder& holder_;
  mutable Mutex mutex_;
  ContentState state_ ABSL_GUARDED_BY(mutex_);
  Lease lease_ ABSL_GUARDED_BY(mutex_);
  TimePoint confirmation_expiry_time_ ABSL_GUARDED_BY(mutex_) = TimePoint::min();
};

DelegationHolder::DelegationHolder(ClientContext& context, std::function<TimePoint()> get_time)
    : context_(context), get_time_(std::move(get_time)) {
  context.session.SetObserver(this);
  context.masters.SetRollbackHandler([this] { HandleRollback(); });
}

Task<absl::StatusOr<std::shared_ptr<ReadDelegation>>> DelegationHolder::AcquireDelegation(
    FileId file_id, std::function<void()> on_recall) {
  const auto delegation = std::make_shared<Delegation>(*this, file_id, std::move(on_recall));
  AddDelegation(delegation);
  RequestConfirmation(delegation->id);
  const absl::Status status =
      (co_await delegation->first_grant.TakeValue(context_.GetDeadline()))
          .value_or(absl::UnavailableError("no leader has granted the delegation"));
  if (!status.ok()) {
    ReleaseDelegation(delegation->id);
    co_return status;
  }
  co_return std::shared_ptr<ReadDelegation>(
      delegation.get(), [this, delegation](ReadDelegation* /*unused*/) {
        if (delegation->fork_detector.IsInherited()) return;
        context_.runtime.Post([this, delegation] { ReleaseDelegation(delegation->id); });
      });
}

void DelegationHolder::HandleRollback() {
  for (const auto& [id, delegation] : std::map(delegations_)) {
    ReleaseDelegation(id);
    delegation->ForgetVersions();
    AddDelegation(delegation);
    RequestConfirmation(delegation->id);
  }
  ++rollback_count_;
}

void DelegationHolder::AddDelegation(const std::shared_ptr<Delegation>& delegation) {
  delegation->id = ++last_delegation_id_;
  delegations_[delegation->id] = delegation;
  ids_by_file_.emplace(delegation->file_id, delegation->id);
  delegation->UpdateLease([&](auto& lease) {
    lease.has_own_change = own_change_counts_.contains(delegation->file_id);
  });
}

SessionId DelegationHolder::GetExemptSessionId() const {
  const SessionId session_id = context_.session.GetSessionId();
  return session_id == doubtful_session_id_ ? 0 : session_id;
}

Task<> DelegationHolder::SendReleases(TimePoint deadline) {
  while (!released_ids_.empty() && (co_await SendRequest({}, deadline)).ok()) {
  }
}

void DelegationHolder::OnMutationStart(const proto::MutationRequest& request) {
  const FileId file_id = GetChangedFileId(request);
  if (file_id == 0) return;
  ++own_change_counts_[file_id];
  VisitDelegations(file_id, [](Delegation& delegation) {
    delegation.UpdateLease([](auto& lease) { lease.has_own_change = true; });
  });
}

void DelegationHolder::OnMutationEnd(const proto::MutationRequest& request,
                                     const absl::StatusOr<proto::MutationResponse>& response) {
  if (response.ok() && response->is_content_change()) {
    const proto::FileInfo& file = response->file();
    VisitDelegations(file.file_id(), [&](Delegation& delegation) {
      delegation.ObserveState({file.version(), file.rewrite_version(), file.size()});
    });
  }
  if (GetReason(response.status()) == ErrorReason::kOutcomeUnknown &&
      request.session_id() > doubtful_session_id_) {
    // The change may yet be applied, and would recall nothing from the old holder.
    doubtful_session_id_ = request.session_id();
    holder_id_ = 0;
    for (const auto& [id, delegation] : delegations_) {
      delegation->UpdateLease([](auto& lease) { lease.RevokeReadRight(); });
    }
  }
  const FileId file_id = GetChangedFileId(request);
  if (file_id == 0 || --own_change_counts_[file_id] > 0) return;
  own_change_counts_.erase(file_id);
  VisitDelegations(file_id, [](Delegation& delegation) {
    delegation.UpdateLease([](auto& lease) { lease.has_own_change = false; });
  });
}

void DelegationHolder::VisitDelegations(FileId file_id,
                                        absl::FunctionRef<void(Delegation&)> visitor) {
  for (auto entry = ids_by_file_.lower_bound({file_id, 0});
       entry != ids_by_file_.end() && entry->first == file_id; ++entry) {
    visitor(*delegations_.at(entry->second));
  }
}

void DelegationHolder::ReleaseDelegation(uint64_t delegation_id) {
  if (const auto entry = delegations_.extract(delegation_id); !entry.empty()) {
    entry.mapped()->UpdateLease([](auto& lease) { lease.expiry_time = TimePoint::min(); });
    ids_by_file_.erase({entry.mapped()->file_id, delegation_id});
  }
  // The next request carries the release. A conflicting commit ends the pending poll.
  released_ids_.insert(delegation_id);
}

void DelegationHolder::RequestConfirmation(uint64_t delegation_id) {
  unconfirmed_ids_.insert(delegation_id);
  if (sender_count_ == kMaxSenderCount) return;
  ++sender_count_;
  context_.runtime.Spawn(RunSender());
}

Task<> DelegationHolder::RunSender() {
  while (!unconfirmed_ids_.empty()) {
    proto::DelegationRequest request;
    std::vector<uint64_t> revocation_counts;
    while (!unconfirmed_ids_.empty() && request.confirmations_size() < kMaxDelegationItems) {
      const auto entry =
          delegations_.find(unconfirmed_ids_.extract(unconfirmed_ids_.begin()).value());
      if (entry == delegations_.end()) continue;
      proto::DelegationRequest::Confirmation& confirmation = *request.add_confirmations();
      confirmation.set_delegation_id(entry->first);
      confirmation.set_file_id(entry->second->file_id);
      const Delegation::Lease lease = entry->second->GetLease();
      confirmation.set_version(lease.confirmed_version);
      revocation_counts.push_back(lease.revocation_count);
    }
    const TimePoint send_time = get_time_();
    const auto response = co_await SendRequest(request, context_.GetDeadline());
    for (int index = 0; index < request.confirmations_size(); ++index) {
      const auto& confirmation = request.confirmations(index);
      const auto entry = delegations_.find(confirmation.delegation_id());
      if (entry == delegations_.end()) continue;
      // After an error, the next renewal repeats the confirmation.
      if (!response.ok()) {
        entry->second->first_grant.SetValue(response.status());
      } else if (index < response->files_size() && !response->files(index).has_error()) {
        entry->second->UpdateLease([&](Delegation::Lease& lease) {
          lease.epoch = response->epoch();
          lease.expiry_time = send_time + kDelegationValidity;
          // A later recall can overtake this response.
          lease.has_read_right = response->files(index).has_read_right() &&
                                 lease.revocation_count == revocation_counts[index];
        });
        entry->second->first_grant.SetValue(absl::OkStatus());
      }
    }
    if (!std::exchange(is_polling_, true)) context_.runtime.Spawn(RunPoller());
  }
  --sender_count_;
}

Task<> DelegationHolder::RunPoller() {
  proto::DelegationRequest request;
  while (!delegations_.empty() || !released_ids_.empty()) {
    request.mutable_poll()->set_waits(true);
    const TimePoint send_time = get_time_();
    const auto response = co_await SendRequest(request, context_.GetDeadline());
    if (!response.ok()) {
      co_await context_.runtime.Sleep(context_.runtime.AddJitter(kDelegationPollDelay));
      continue;
    }
    request.mutable_poll()->set_epoch(response->epoch());
    request.mutable_poll()->set_recall_sequence(response->recall_sequence());
    ApplyRenewal(*response, send_time);
  }
  is_polling_ = false;
}

void DelegationHolder::ApplyRenewal(const proto::DelegationResponse& response,
                                    TimePoint send_time) {
  for (const auto& [id, delegation] : delegations_) {
    bool needs_confirmation = false;
    delegation->UpdateLease([&](Delegation::Lease& lease) {
      const bool is_granted = lease.epoch == response.epoch();
      if (is_granted && response.is_renewal()) {
        lease.expiry_time = std::max(lease.expiry_time, send_time + kDelegationValidity);
      }
      needs_confirmation = !is_granted || (!lease.has_read_right &&
                                           lease.confirmed_version >= lease.recalled_version);
    });
    if (needs_confirmation) RequestConfirmation(id);
  }
}

Task<absl::StatusOr<proto::DelegationResponse>> DelegationHolder::SendRequest(
    proto::DelegationRequest request, TimePoint deadline) {
  if (holder_id_ == 0) holder_id_ = context_.runtime.GetRandom() | 1;
  request.set_holder_id(holder_id_);
  request.set_session_id(GetExemptSessionId());
  for (const uint64_t id : released_ids_) {
    if (request.released_ids_size() == kMaxDelegationItems) break;
    request.add_released_ids(id);
  }
  // MasterClient would take a waiting poll for a slow master, and would queue a confirmation
  // behind mutations that wait for other holders.
  const TimePoint leader_deadline = std::min(deadline, context_.runtime.GetTime() + kLeaderTimeout);
  auto reply = co_await context_.masters.CallKnownLeader(kDelegateMethod, request, leader_deadline);
  proto::DelegationResponse response;
  if (reply.ok()) {
    response = std::move(reply->header);
    if (response.has_history_version()) context_.masters.ObserveHistory(response.history_version());
  } else {
    if (request.has_poll()) request.mutable_poll()->set_waits(false);
    const MasterCallOptions options = {.is_continuation = true, .deadline = deadline};
    CO_ASSIGN_OR_RETURN(response,
                        co_await context_.masters.CallLeader(kDelegateMethod, request, options));
  }
  for (const uint64_t id : request.released_ids()) released_ids_.erase(id);
  for (const proto::DelegationResponse::File& file : response.files())
    ApplyFile(file, request.has_poll());
  co_return response;
}

void DelegationHolder::ApplyFile(const proto::DelegationResponse::File& file, bool is_recall) {
  const auto entry = delegations_.find(file.delegation_id());
  if (entry == delegations_.end()) {
    // A late copy of a confirmation can recreate a released delegation.
    ReleaseDelegation(file.delegation_id());
    return;
  }
  Delegation& delegation = *entry->second;
  if (const absl::Status error = DecodeError(file.error()); !error.ok()) {
    delegation.UpdateLease([](Delegation::Lease& lease) {
      lease.epoch = 0;
      lease.expiry_time = TimePoint::min();
    });
    if (IsRetryable(error)) return;
    const bool was_granted = delegation.first_grant.IsSet();
    const std::shared_ptr<Delegation> released = entry->second;
    delegation.first_grant.SetValue(error);
    ReleaseDelegation(file.delegation_id());
    // Access can return. Each renewal asks for the delegation again, and its new id keeps a late
    // copy of the release from ending it.
    if (was_granted && absl::IsPermissionDenied(error)) AddDelegation(released);
    return;
  }
  delegation.ObserveState({file.version(), file.rewrite_version(), file.size()});
  bool is_new = false;
  delegation.UpdateLease([&](Delegation::Lease& lease) {
    // A late ConfirmVersion() can have named a version of the lost history.
    if (std::exchange(lease.is_rolled_back, false)) lease.confirmed_version = 0;
    if (!delegation.first_grant.IsSet() && lease.recalled_version == 0) {
      lease.confirmed_version = file.version();
    }
    lease.recalled_version = std::max(lease.recalled_version, file.version());
    if (is_recall) lease.RevokeReadRight();
    is_new = lease.confirmed_version < lease.recalled_version;
  });
  if (is_new) delegation.on_recall();
}

}  // namespace rackfs
