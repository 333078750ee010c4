#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

// What FUSE requests do not tell about the thread that sent them, from /proc.
//
// Most files of /proc need a lock that the inspected process can hold while it waits for a FUSE
// request: that of its address space in mmap(), of its credentials in execve(), or of an epoll
// instance. All functions but the first three therefore release the receiver role, read on another
// thread, and stop waiting for that thread after a timeout.

namespace rackfs {

// The st_dev and st_ino of a file of the mount.
struct FileIdentity {
  bool operator==(const FileIdentity&) const = default;

  dev_t device = 0;
  ino_t inode = 0;
};

// Returns true if thread ids are valid in /proc, which then belongs to the PID namespace of the
// mount. Does not block.
bool HasMatchingThreadIds();

// Returns true for a worker or polling thread of io_uring. Does not block.
bool IsIoWorker(pid_t thread_id);

// Returns true if the thread will exit once its call returns. Does not block.
bool HasFatalSignal(pid_t thread_id);

// Returns true if the thread has a memory mapping of `file` and is not blocked in sendfile(),
// splice() or copy_file_range(), or if it is blocked in a page fault, in execve() or in a call that
// can copy a file up to an overlay. Returns nullopt if this process cannot open its mappings, and
// true after a timeout, because mmap() holds their lock. The system call needs ptrace permission.
std::optional<bool> IsReadingMapping(pid_t thread_id, FileIdentity file);

// Returns true if an io_uring of the thread has a read or write of `file`, or of a registered file,
// with the offset -1. An entry stays in its ring until the slot is reused. Returns false without
// ptrace permission, and after a timeout.
bool HasIoUringTransferAtPosition(pid_t thread_id, FileIdentity file);

// Returns false if the thread has no descriptor of `file`, or if that is unknown.
bool HasDescriptor(pid_t thread_id, FileIdentity file);

// Returns false if it is known that neither the current directory nor a descriptor of the thread is
// one of `inodes` on `device`.
bool MayHoldDirectory(pid_t thread_id, dev_t device, std::set<uint64_t> inodes);

enum class TransferCall {
  // This process may not attach to the thread with ptrace.
  kUnknown,
  // The thread is blocked in a call like read() or like pread() on the file.
  kAtPosition,
  kAtOffset,
  // The thread is not known to wait for the transfer in such a call.
  kAsynchronous,
};

struct PositionInspection {
  // Unset if the thread has descriptors of the file, and none is at the offset.
  std::optional<TransferCall> call;
  std::vector<int> descriptors;
};

// Classifies the call that has sent a read or write of `file` at `offset`. `descriptors`, from an
// earlier result for the thread, saves the search of its descriptor table.
PositionInspection InspectPosition(pid_t thread_id, FileIdentity file, uint64_t offset,
                                   std::vector<int> descriptors);

struct WriteCall {
  // The RWF_ flags, or zero for a call without flags.
  uint64_t flags = 0;
  // True for a call like write(), which stores the end of its range as the file position.
  bool uses_position = false;
};

// Returns nullopt unless the thread is known to be blocked in a synchronous write to `file`.
std::optional<WriteCall> GetWriteCall(pid_t thread_id, FileIdentity file);

}  // namespace rackfs
