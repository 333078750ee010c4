#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

#include "runtime/linux/system_call.h"

// What FUSE requests do not tell about the thread that sent them, from /proc.

namespace rackfs {

// Returns true if /proc shows that the thread `thread_id` has a memory mapping of the file `inode`
// on `device`. Returns false if this process may not inspect that thread.
//
// A thread in mmap() can hold the lock of its address space while it waits for the FUSE request
// that the caller serves. If the mappings stay locked for a second, the result is therefore true.
bool HasMappedFile(pid_t thread_id, dev_t device, ino_t inode);

// Returns true if `thread_id` blocks in sendfile(), splice() or copy_file_range(). Waits about a
// second for a running thread to block. Returns false if this process may not attach to it with
// ptrace.
bool IsInSpliceCall(pid_t thread_id);

// Identifies one call of read() or pread().
struct ReadCall {
  pid_t thread_id = 0;
  // The I/O counters of the thread. The open file does not follow a reused `thread_id`.
  FileDescriptor counters;
  // Linux increments this count of the thread whenever such a call returns.
  uint64_t completed_call_count = 0;
  // The `count` parameter of the call.
  uint64_t length = 0;
};

// Returns the call in which `thread_id` is blocked. Returns nullopt if it is in another system call
// or still running, or if this process may not attach to it with ptrace.
std::optional<ReadCall> FindReadCall(pid_t thread_id);

// Returns true if `call` has not returned yet.
bool IsInProgress(const ReadCall& call);

}  // namespace rackfs
