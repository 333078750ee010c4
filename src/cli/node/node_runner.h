#pragma once

#include <string>

#include <absl/status/status.h>

#include "cli/node/node_config.h"

namespace rackfs {

// Names an environment variable. If it holds a descriptor number, the node writes a newline to that
// descriptor and closes it once it is serving.
inline constexpr const char* kReadinessVariable = "RACKFS_READINESS_DESCRIPTOR";

// Writes to the descriptor in kReadinessVariable, if that is set.
void NotifyLauncher();

// Raises the soft limit on file descriptors to the hard limit.
void RaiseDescriptorLimit();

// Runs the node that `config_path` describes, which must have `role`, until SIGTERM or SIGINT.
// Call it before any other thread exists.
absl::Status RunNode(NodeRole role, const std::string& config_path, bool format_empty_disks);

}  // namespace rackfs
