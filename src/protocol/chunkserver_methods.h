#pragma once

#include <google/protobuf/empty.pb.h>

#include "proto/chunkserver.pb.h"
#include "rpc/method.h"

namespace rackfs {

inline constexpr Method<proto::WriteChunkRequest, proto::WriteChunkResponse> kWriteChunkMethod{
    300, "WriteChunk", MethodAccess::kClient};
inline constexpr Method<proto::ReadChunkRequest, proto::ReadChunkResponse> kReadChunkMethod{
    301, "ReadChunk", MethodAccess::kClient};
inline constexpr Method<proto::CheckRangeRequest, proto::CheckRangeResponse> kCheckRangeMethod{
    302, "CheckRange", MethodAccess::kClient};
// 0.1.0 uses 303.
// Answers when the first bytes of a read reply would be sent, without disk I/O.
inline constexpr Method<proto::ProbeLinkRequest, proto::ProbeLinkResponse> kProbeLinkMethod{
    304, "ProbeLink", MethodAccess::kClientExempt};
inline constexpr Method<proto::AcquireCreditRequest, proto::AcquireCreditResponse>
    kAcquireCreditMethod{305, "AcquireCredit", MethodAccess::kClientExempt};
// Returns the payload, so that a client can time the link. From release 0.3.0 on.
inline constexpr Method<google::protobuf::Empty, proto::EchoPayloadResponse> kEchoPayloadMethod{
    306, "EchoPayload", MethodAccess::kClient};

inline constexpr Method<proto::GetRegistrationRequest, proto::GetRegistrationResponse>
    kGetRegistrationMethod{310, "GetRegistration", MethodAccess::kServer};
inline constexpr Method<proto::ListReplicasRequest, proto::ListReplicasResponse>
    kListReplicasMethod{311, "ListReplicas", MethodAccess::kServer};
inline constexpr Method<proto::SealReplicasRequest, proto::ReplicaOutcomes> kSealReplicasMethod{
    312, "SealReplicas", MethodAccess::kServer};
inline constexpr Method<proto::VerifyReplicasRequest, proto::ReplicaOutcomes> kVerifyReplicasMethod{
    313, "VerifyReplicas", MethodAccess::kServer};
inline constexpr Method<proto::DeleteReplicasRequest, proto::ReplicaOutcomes> kDeleteReplicasMethod{
    314, "DeleteReplicas", MethodAccess::kServer};
inline constexpr Method<proto::RepairReplicasRequest, proto::ReplicaOutcomes> kRepairReplicasMethod{
    315, "RepairReplicas", MethodAccess::kServer};
inline constexpr Method<proto::FetchReplicaRequest, proto::ReadChunkResponse> kFetchReplicaMethod{
    316, "FetchReplica", MethodAccess::kServer};
inline constexpr Method<proto::CollectFindingsRequest, proto::CollectFindingsResponse>
    kCollectFindingsMethod{317, "CollectFindings", MethodAccess::kServer};
inline constexpr Method<proto::AssembleReplicaRequest, proto::AssembleReplicaResponse>
    kAssembleReplicaMethod{318, "AssembleReplica", MethodAccess::kServer};
inline constexpr Method<proto::RenewDiskIdRequest, google::protobuf::Empty> kRenewDiskIdMethod{
    319, "RenewDiskId", MethodAccess::kServer};
inline constexpr Method<proto::ComputeStripeRequest, proto::ComputeStripeResponse>
    kComputeStripeMethod{330, "ComputeStripe", MethodAccess::kServer};

}  // namespace rackfs
