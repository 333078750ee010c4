#pragma once

#include "proto/administration.pb.h"
#include "proto/delegation.pb.h"
#include "proto/master.pb.h"
#include "rpc/method.h"

namespace rackfs {

// A refusal with ErrorReason::kNotLeader, kOverloaded or kTooFewRacks means that this attempt was
// not logged.
inline constexpr Method<proto::MutationRequest, proto::MutationResponse> kMutateMethod{
    200, "Mutate", MethodAccess::kClient};
inline constexpr Method<proto::QueryRequest, proto::QueryResponse> kQueryMethod{
    201, "Query", MethodAccess::kClient};
inline constexpr Method<proto::KeepAliveRequest, proto::KeepAliveResponse> kKeepAliveMethod{
    202, "KeepAlive", MethodAccess::kClient};
inline constexpr Method<proto::GetClusterStatusRequest, proto::ClusterStatus>
    kGetClusterStatusMethod{203, "GetClusterStatus", MethodAccess::kClient};
inline constexpr Method<proto::DrainRequest, proto::DrainResponse> kDrainMethod{
    204, "Drain", MethodAccess::kClient};
inline constexpr Method<proto::AdministrationRequest, proto::AdministrationResponse>
    kAdministerMethod{205, "Administer", MethodAccess::kClient};
inline constexpr Method<proto::BatchRequest, proto::BatchResponse> kMutateBatchMethod{
    206, "MutateBatch", MethodAccess::kClient};
inline constexpr Method<proto::BatchRequest, proto::BatchResponse> kQueryBatchMethod{
    207, "QueryBatch", MethodAccess::kClient};
inline constexpr Method<proto::DelegationRequest, proto::DelegationResponse> kDelegateMethod{
    215, "Delegate", MethodAccess::kClient};
inline constexpr Method<proto::TeamLoadReport, proto::AdministrationResponse> kReportTeamLoadMethod{
    220, "ReportTeamLoad", MethodAccess::kServer};

}  // namespace rackfs
