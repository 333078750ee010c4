#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "runtime/linux/system_call.h"

// The processes of a local cluster. Each holds a POSIX record lock on its lock file, and the kernel
// reports the holder of that lock. A zombie or a reused pid is therefore never mistaken for a node.

namespace rackfs {

// Returns the process that holds the lock on `lock_path`. If that process has received SIGKILL,
// waits for it to exit and returns nullopt.
std::optional<pid_t> FindLockHolder(const std::string& lock_path);

// Starts this executable with `arguments` in a new session, with its output appended to `log_path`.
// Returns the descriptor for WaitForReadiness().
absl::StatusOr<FileDescriptor> SpawnNodeProcess(std::vector<std::string> arguments,
                                                const std::string& lock_path,
                                                const std::string& log_path);

// Returns true when the node has started, and false if it exits first or `deadline` passes.
bool WaitForReadiness(const FileDescriptor& readiness_pipe, TimePoint deadline);

// Sends SIGTERM to `pids`, and SIGKILL to those that remain after a grace period. Returns when all
// have exited.
absl::Status TerminateProcesses(const std::vector<pid_t>& pids);

}  // namespace rackfs
