#pragma once

#include "master/command_log.h"
#include "master/control/cluster_controller.h"
#include "master/live_settings.h"
#include "master/service/audit_log.h"
#include "master/service/feature_level_checker.h"
#include "master/service/team_load_tracker.h"
#include "proto/administration.pb.h"
#include "proto/link_check.pb.h"
#include "rpc/rpc_server.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Serves the requests of proto/administration.proto on the leader.
//
// Thread ownership: belongs to the runtime of `rpc_server`.
// Lifetime: it and the constructor's arguments must outlive Runtime::Shutdown().
class AdministrationService {
 public:
  AdministrationService(Runtime& runtime, RpcServer& rpc_server, CommandLog& log,
                        ClusterController& controller, const LivenessMonitor& liveness,
                        TeamLoadTracker& team_load, const LiveSettings& settings);

 private:
  Task<absl::StatusOr<Message<proto::ClusterStatus>>> HandleStatusRequest(
      RequestContext context, Message<proto::GetClusterStatusRequest> request);
  // Any client may call it, because it only causes measurements, whose rate is bounded.
  Task<absl::StatusOr<Message<proto::CheckLinksResponse>>> HandleLinkReport(
      RequestContext context, Message<proto::CheckLinksRequest> request);
  Task<absl::StatusOr<Message<proto::DrainResponse>>> HandleDrain(
      RequestContext context, Message<proto::DrainRequest> request);
  Task<absl::StatusOr<Message<proto::AdministrationResponse>>> HandleAdministration(
      RequestContext context, Message<proto::AdministrationRequest> request);

  // Confirms with a quorum that this master leads, and that the caller is the administrator.
  Task<absl::Status> Authorize(RequestContext context);
  // Also writes a refusal to the audit log. `request` must outlive the call.
  Task<absl::Status> AuthorizeChange(RequestContext context,
                                     const google::protobuf::Message& request);
  absl::Status CheckAllowsChanges() const;
  absl::Status CheckAllowsBackup() const;
  Task<absl::Status> ReplaceMaster(std::string old_name, Member new_member, TimePoint deadline);
  Task<absl::Status> RaiseFeatureLevel(FeatureLevel level, TimePoint deadline);
  // Raises the state of an earlier release to kMinServedFeatureLevel, also while it is frozen.
  Task<> MigrateCluster(Runtime& runtime);
  Task<absl::Status> ExecuteOperation(proto::AdministrationRequest request, TimePoint deadline);

  CommandLog& log_;
  ClusterController& controller_;
  const LivenessMonitor& liveness_;
  TeamLoadTracker& team_load_;
  const LiveSettings& settings_;
  FeatureLevelChecker level_checker_;
  // Serializes changes of the members and of the feature level, since each checks the other.
  Semaphore group_change_mutex_;
  RefusalAuditor refusal_auditor_;
};

}  // namespace rackfs
