#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>
#include <google/protobuf/message.h>

#include "metadata/metadata_state.h"
#include "proto/master.pb.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

// The audit log is the spdlog logger named "audit", if the process has registered one. A request is
// logged before it is proposed, so that a crash cannot hide one that took effect. A second line
// follows only if it failed or its outcome is unknown.

namespace rackfs {

// Returns the part of `request` that is administrative or destroys data, or null if there is none.
const google::protobuf::Message* FindAuditedOperation(const proto::MutationRequest& request);

// Logs the request if `result` is OK, and otherwise its failure. The record has a bounded length.
void WriteAuditRecord(const MetadataState& state, const Principal& principal,
                      const google::protobuf::Message& operation,
                      const absl::Status& result = absl::OkStatus());

// Logs the requests of keys that can never make them, at a bounded rate for each team. Otherwise
// such a key could rotate the records of other teams out of the log.
//
// Thread ownership: belongs to `runtime`, which must outlive it.
class RefusalAuditor {
 public:
  explicit RefusalAuditor(Runtime& runtime) : runtime_(runtime) {}

  void RecordRefusal(const MetadataState& state, const Principal& principal,
                     const google::protobuf::Message& operation, const absl::Status& refusal);

 private:
  Runtime& runtime_;
  // The time at which the team's allowance of records is full again.
  absl::flat_hash_map<TeamId, TimePoint> refill_times_;
};

}  // namespace rackfs
