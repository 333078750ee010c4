#pragma once

#include <absl/status/status.h>
#include <google/protobuf/message.h>

#include "metadata/metadata_state.h"
#include "proto/master.pb.h"
#include "rpc/credentials.h"

// The audit log is the spdlog logger named "audit", if the process has registered one. A request is
// logged before it is proposed, so that a crash cannot hide one that took effect. A second line
// follows only if it failed or its outcome is unknown.

namespace rackfs {

// Returns the part of `request` that is administrative or destroys data, or null if there is none.
const google::protobuf::Message* FindAuditedOperation(const proto::MutationRequest& request);

// Logs the request if `result` is OK, and otherwise its failure.
void WriteAuditRecord(const MetadataState& state, const Principal& principal,
                      const google::protobuf::Message& operation,
                      const absl::Status& result = absl::OkStatus());

}  // namespace rackfs
