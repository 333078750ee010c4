#pragma once

#include <absl/status/status.h>

#include "metadata/tables.h"
#include "proto/master.pb.h"

namespace rackfs::metadata {

// Answers a query of the authenticated `caller`. proto/master.proto describes the operations.
// `key_path` is the proto::KeyOptions::path of the caller's key.
absl::Status AnswerQuery(const Tables& tables, TeamId caller, const std::string& key_path,
                         const proto::QueryRequest& request, proto::QueryResponse& response);

}  // namespace rackfs::metadata
