#pragma once

#include <absl/status/status.h>

#include "proto/common.pb.h"

namespace rackfs {

// Convert between a status and its wire form, preserving details. The encoding is deterministic.
proto::Error EncodeError(const absl::Status& status);
absl::Status DecodeError(const proto::Error& error);

}  // namespace rackfs
