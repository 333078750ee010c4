#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "proto/master.pb.h"

// A batch is a sequence of serialized messages, each after its little-endian 32-bit length. The RPC
// layer and the log pass it on as bytes, so they do no work for each message.

namespace rackfs {

// Bounds the time for which one batch holds the event loop of a master.
inline constexpr size_t kMaxRequestsPerBatch = 128;

void AppendToBatch(std::string_view serialized_message, std::string& batch);
void AppendToBatch(const google::protobuf::MessageLite& message, std::string& batch);

// Returns views into `batch`, or InvalidArgument if it is truncated or has more than
// kMaxRequestsPerBatch messages.
absl::StatusOr<std::vector<std::string_view>> SplitBatch(std::string_view batch);

// True for cheap operations. A batchable mutation also needs nothing from the leader but its
// proposal: no placement, token, secret or audit record.
bool IsBatchable(const proto::MutationRequest& request);
bool IsBatchable(const proto::QueryRequest& request);

}  // namespace rackfs
