#pragma once

#include <functional>
#include <optional>

#include "client/client_context.h"
#include "proto/chunkserver.pb.h"

namespace rackfs {

// Acquires the credit of `request` from each of `replicas`, and returns the sum of their backlogs.
// Calls `on_queued` periodically while a disk has the request in its queue. Returns nullopt if that
// returns false or a call fails. `replicas` must outlive the task.
Task<std::optional<Duration>> AcquireChainCredit(ClientContext& context,
                                                 const ReplicaLocations& replicas,
                                                 proto::AcquireCreditRequest request,
                                                 std::function<bool()> on_queued);

}  // namespace rackfs
