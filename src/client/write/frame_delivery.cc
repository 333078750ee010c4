#include "client/write/frame_delivery.h"

#include <vector>

#include "client/masters/attempt_set.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {

Task<absl::StatusOr<proto::WriteChunkResponse>> DeliverFrame(Runtime& runtime, RpcClient& rpc,
                                                             const ReplicaLocations& replicas,
                                                             proto::WriteChunkRequest request,
                                                             CallOptions options) {
  if (!request.is_fan_out()) {
    CO_ASSIGN_OR_RETURN(auto reply, co_await rpc.Call(kWriteChunkMethod, replicas[0].address(),
                                                      std::move(request), std::move(options)));
    co_return std::move(reply.header);
  }
  AttemptSet<absl::StatusOr<Message<proto::WriteChunkResponse>>> calls(runtime);
  for (int index = 0; index < replicas.size(); ++index) {
    request.set_replica_index(index);
    calls.StartAttempt(index,
                       rpc.Call(kWriteChunkMethod, replicas[index].address(), request, options));
  }
  std::vector<proto::WriteChunkResponse> replies(replicas.size());
  while (calls.GetPendingCount() > 0) {
    auto completion = co_await calls.WaitForCompletion(kNoDeadline);
    if (!completion) continue;
    auto& [index, reply] = *completion;
    if (!reply.ok()) {
      co_return WithDetail(reply.status(), ErrorDetail::kDiskId, replicas[index].disk_id());
    }
    replies[index] = std::move(reply->header);
  }
  proto::WriteChunkResponse merged_reply;
  for (const proto::WriteChunkResponse& reply : replies) merged_reply.MergeFrom(reply);
  co_return merged_reply;
}

}  // namespace rackfs
