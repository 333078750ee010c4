#pragma once

#include <sys/types.h>

namespace rackfs {

// Returns true if /proc shows that the thread `thread_id` has a memory mapping of the file `inode`
// on `device`. Returns false if this process may not inspect that thread.
//
// A thread in mmap() can hold the lock of its address space while it waits for the FUSE request
// that the caller serves. If the mappings stay locked for a second, the result is therefore true.
bool HasMappedFile(pid_t thread_id, dev_t device, ino_t inode);

}  // namespace rackfs
