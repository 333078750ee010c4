#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

// The scheduling of a thread, from /proc. These functions neither allocate nor take a lock of the
// thread, so the watchdog may call them.

namespace rackfs {

// Returns a letter of proc(5), such as 'R' for a runnable thread, or nullopt if /proc does not show
// it.
std::optional<char> GetThreadState(pid_t thread_id);

// Returns nullopt if /proc does not show the thread, or the kernel has no scheduler statistics.
std::optional<uint64_t> GetCpuTimeNs(pid_t thread_id);

}  // namespace rackfs
