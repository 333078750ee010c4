#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "master/command_log.h"
#include "master/delegation/delegation_table.h"
#include "master/delegation/pending_changes.h"
#include "proto/delegation.pb.h"
#include "rpc/fair_queue.h"
#include "rpc/rpc_server.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Grants read delegations, and delays the commits that conflict with them.
// docs/design/delegations.md describes the protocol.
//
// Thread ownership: belongs to `runtime`.
// Lifetime: it and the constructor's arguments must outlive Runtime::Shutdown().
class DelegationService {
 public:
  DelegationService(Runtime& runtime, RpcServer& rpc_server, CommandLog& log);

  // While it exists, no read right is granted for the files of a proposal. The proposal must have
  // no deadline, after which it could still be chosen.
  using PendingChange = std::shared_ptr<void>;

  // Each returns once a mutation, or those of a batch, may be proposed, which for a write must
  // follow without a suspension. Releases `permit` if it waits. The arguments must outlive the
  // call.
  Task<absl::StatusOr<PendingChange>> RevokeReadRights(const Principal& principal,
                                                       const proto::MutationRequest& mutation,
                                                       FairQueue::Permit& permit);
  Task<absl::StatusOr<PendingChange>> RevokeReadRights(const Principal& principal,
                                                       std::span<const std::string_view> mutations,
                                                       FairQueue::Permit& permit);

  // The same for sending the result of a mutation of `session_id`, or of a batch.
  Task<> RecallDelegations(SessionId session_id, const proto::MutationResponse& response,
                           FairQueue::Permit& permit);
  Task<> RecallDelegations(SessionId session_id, const proto::BatchResponse& response,
                           FairQueue::Permit& permit);

  // Returns true if `mutation` can change which files a holder may read. Its result must then wait
  // for RecallUnreadableFiles(), which ends the read rights of such files.
  bool ChangesReadability(TeamId caller, const proto::MutationRequest& mutation) const;
  // Visits only the holders of `purged_scopes`, unless that is empty.
  Task<> RecallUnreadableFiles(std::vector<metadata::ReadScope> purged_scopes,
                               FairQueue::Permit& permit);
  // Returns none unless `mutation` is a purge whose team cannot change until it is applied.
  std::vector<metadata::ReadScope> ListPurgedScopes(TeamId caller,
                                                    const proto::MutationRequest& mutation) const;

 private:
  using HolderKey = DelegationTable::HolderKey;

  // The arguments of DelegationTable::RecallFile().
  struct Change {
    FileId file_id = 0;
    uint64_t version = 0;
    SessionId session_id = 0;
  };

  // A file whose state a mutation would change.
  struct Target {
    proto::FileReference file;
    SessionId session_id = 0;
  };

  // One pass over the delegations of one or all teams, for which the mutations before its start can
  // wait.
  struct Sweep {
    bool is_complete = false;
    // The read rights of files that their holders can no longer read.
    std::vector<DelegationTable::Conflict> conflicts;
    // The read rights in each pending scope.
    std::map<std::string, std::vector<DelegationTable::Conflict>> scope_conflicts;
  };

  // A group that this leadership has added to the replicated state, or is adding.
  struct GroupUse {
    bool is_logged = false;
    size_t pending_count = 0;
    TimePoint use_time;
  };

  Task<absl::StatusOr<Message<proto::DelegationResponse>>> HandleRequest(
      RequestContext context, Message<proto::DelegationRequest> message);
  // Returns OK once the replicated state has the groups of the readable files of `request`.
  Task<absl::Status> LogGroups(RequestContext context, const proto::DelegationRequest& request);
  // Accepts a tree id too. For a directory, the result has only the id and version of its tree.
  absl::StatusOr<proto::FileInfo> GetFileInfo(const Principal& principal, FileId file_id) const;
  absl::StatusOr<proto::FileInfo> ApplyConfirmation(
      const Principal& principal, HolderKey key,
      const proto::DelegationRequest::Confirmation& confirmation);
  Task<> AnswerPoll(Principal principal, HolderKey key, proto::DelegationRequest::Poll poll,
                    proto::DelegationResponse& response);

  bool MayGrantReadRight(const Principal& principal, const proto::FileInfo& file) const;
  std::vector<std::string> ListPendingScopes(const Principal& principal, FileId file_id) const;
  bool MayExpireSoon(FileId file_id) const;

  bool HasGroups() const;
  bool MayBeDelegated(FileId file_id) const;
  static void AddTargets(const proto::MutationRequest& mutation, std::vector<Target>& targets);
  // Returns zero unless `file` exists and `principal` may change it.
  FileId ResolveTarget(const Principal& principal, const proto::FileReference& file) const;
  // Returns true if a proposal that is not applied yet can change the result of ResolveTarget().
  bool HasRebinding(const Principal& principal, const proto::FileReference& file) const;
  // Recalls the read rights of `targets`, and returns the records that prevent new ones.
  Task<absl::StatusOr<std::vector<PendingChanges::Record>>> RecallTargets(
      Principal principal, std::vector<Target> targets, FairQueue::Permit& permit);
  // Recalls the read rights that `mutation` ends, or that it could move into the scope of a pending
  // mutation that ends them. Adds the records that prevent new ones to `records`.
  Task<absl::Status> RecallScopes(Principal principal, const proto::MutationRequest& mutation,
                                  std::vector<PendingChanges::Record>& records,
                                  FairQueue::Permit& permit);
  // `scopes` must be pending.
  Task<> RecallLargeScopes(std::vector<metadata::ReadScope> scopes, FairQueue::Permit& permit);
  // Returns the teams whose delegations can be in `scopes`.
  std::set<TeamId> ListHolderTeams(std::span<const metadata::ReadScope> scopes) const;
  Task<> RecallFiles(std::span<const Change> changes, FairQueue::Permit& permit);

  // Waits for the recalls of `conflicts`, which have begun, and for those of an earlier leader.
  Task<> WaitForConflicts(std::span<const DelegationTable::Conflict> conflicts,
                          FairQueue::Permit& permit);
  Task<> WaitForHolder(HolderKey key, TimePoint deadline);
  void NotifyHolder(HolderKey key);

  absl::Status CheckLeadership(const std::optional<Leadership>& expected) const;
  void ObserveLeadership();
  Task<> RunMaintenance();
  Task<> RemoveIdleGroups();
  // Recalls the delegations that a purge, an expiry or a change of access has outdated.
  Task<> RunSweeps();
  // Returns a sweep that begins after the call.
  std::shared_ptr<const Sweep> RequestSweep();
  // The same for the delegations that one team holds.
  Task<> RunTeamSweeps(TeamId team_id);
  std::shared_ptr<const Sweep> RequestTeamSweep(TeamId team_id);
  // Recalls the delegation of `entry` if it is outdated, and adds its conflicts to `sweep`.
  void VisitDelegation(const DelegationTable::Entry& entry, Sweep& sweep);

  Runtime& runtime_;
  CommandLog& log_;
  DelegationTable table_;
  PendingChanges pending_changes_;
  ConditionVariable rebinding_end_{runtime_};
  ConditionVariable move_end_{runtime_};
  bool is_sweeping_ = false;
  std::shared_ptr<Sweep> next_sweep_;
  // Has an entry, which can be null, while RunTeamSweeps() runs for the team.
  std::map<TeamId, std::shared_ptr<Sweep>> next_team_sweeps_;
  // Held during the delay after a batch, so that the teams share one pace.
  Semaphore team_sweep_turn_{runtime_, 1};
  ConditionVariable sweep_end_{runtime_};
  TimePoint next_sweep_time_;
  // For each holder with a waiting poll or commit.
  std::map<HolderKey, std::shared_ptr<ConditionVariable>> holder_changes_;

  std::optional<Leadership> leadership_;
  // Until then, an earlier leader's delegations can be valid.
  TimePoint grace_end_time_;
  std::map<uint32_t, GroupUse> group_uses_;
  uint32_t group_cursor_ = 0;
};

}  // namespace rackfs
