#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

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

// Returns true for a worker or polling thread of io_uring.
bool IsIoWorker(pid_t thread_id);

// Returns true if an io_uring of the thread has a read or write of the file `inode`, or of a
// registered file, with the offset -1. An entry stays in its ring until the slot is reused. Returns
// false if this process may not attach to the thread with ptrace, or its mappings stay locked.
bool HasIoUringTransferAtPosition(pid_t thread_id, ino_t inode);

// Returns nullopt unless `descriptor` of the thread is the file `inode`.
std::optional<uint64_t> GetFilePosition(pid_t thread_id, int descriptor, ino_t inode);

std::vector<int> ListDescriptors(pid_t thread_id, ino_t inode);

enum class TransferCall {
  // This process may not attach to the thread with ptrace.
  kUnknown,
  // The thread is blocked in a call like read() or like pread() on the file.
  kAtPosition,
  kAtOffset,
  // The thread does not wait for the transfer in such a call.
  kAsynchronous,
};

// Classifies the call that has sent a read or write of the file `inode`. Waits about a second for
// a running thread to block.
TransferCall GetTransferCall(pid_t thread_id, ino_t inode);

}  // namespace rackfs
