#pragma once

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/linux/event_loop.h"

namespace rackfs {

// Implements Runtime::OpenDisk(). Operations are blocking system calls on the disk's own threads.
// The lock is held until the disk and its files are destroyed and their operations have finished,
// so that no write of a previous owner can land after a new one has opened the directory.
absl::StatusOr<std::shared_ptr<Disk>> OpenLinuxDisk(const EventLoop& loop,
                                                    const std::string& root_directory,
                                                    bool should_lock);

}  // namespace rackfs
