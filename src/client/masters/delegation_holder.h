#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "client/client_context.h"
#include "proto/delegation.pb.h"
#include "rackfs/read_delegation.h"

namespace rackfs {

// Acquires, renews and releases the read delegations of one client. docs/design/delegations.md
// describes the protocol.
//
// Thread ownership: belongs to the runtime. Lifetime: must outlive Runtime::Shutdown().
class DelegationHolder : public MutationObserver {
 public:
  // `get_time` must be callable on every thread that uses a delegation, and must advance while the
  // machine is suspended.
  DelegationHolder(ClientContext& context, std::function<TimePoint()> get_time);

  Task<absl::StatusOr<std::shared_ptr<ReadDelegation>>> AcquireDelegation(
      FileId file_id, std::function<void()> on_recall);

  // Returns the session whose changes are not recalled, or zero.
  SessionId GetExemptSessionId() const;

  // Like MasterClient::GetRollbackCount(), but callable on any thread.
  uint64_t GetRollbackCount() const { return rollback_count_; }

  // Tells the leader of the pending releases, so that no writer waits for their expiry.
  Task<> SendReleases(TimePoint deadline);

 private:
  class Delegation;

  void OnMutationStart(const proto::MutationRequest& request) override;
  void OnMutationEnd(const proto::MutationRequest& request,
                     const absl::StatusOr<proto::MutationResponse>& response) override;

  void VisitDelegations(FileId file_id, absl::FunctionRef<void(Delegation&)> visitor);
  // Acquires every delegation again, because its file may have returned to an earlier version.
  void HandleRollback();

  void AddDelegation(const std::shared_ptr<Delegation>& delegation);
  void ReleaseDelegation(uint64_t delegation_id);
  void RequestConfirmation(uint64_t delegation_id);

  Task<> RunSender();
  Task<> RunPoller();
  void ApplyRenewal(const proto::DelegationResponse& response, TimePoint send_time);

  // Adds the holder and the pending releases to `request`, and applies the files of the response.
  Task<absl::StatusOr<proto::DelegationResponse>> SendRequest(proto::DelegationRequest request,
                                                              TimePoint deadline);
  void ApplyFile(const proto::DelegationResponse::File& file, bool is_recall);

  ClientContext& context_;
  const std::function<TimePoint()> get_time_;
  uint64_t holder_id_ = 0;
  // The last session that had a mutation with an unknown outcome.
  SessionId doubtful_session_id_ = 0;
  std::map<FileId, size_t> own_change_counts_;
  uint64_t last_delegation_id_ = 0;
  std::map<uint64_t, std::shared_ptr<Delegation>> delegations_;
  std::set<std::pair<FileId, uint64_t>> ids_by_file_;
  std::set<uint64_t> unconfirmed_ids_;
  std::set<uint64_t> released_ids_;
  size_t sender_count_ = 0;
  bool is_polling_ = false;
  std::atomic<uint64_t> rollback_count_ = 0;
};

}  // namespace rackfs
