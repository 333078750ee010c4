#pragma once

#include <array>

namespace rackfs {

// Before the kernel dumps core, it waits for all threads and keeps all descriptors open. A probe
// whose request the mount has read would never end, and the process would survive SIGKILL. While
// this object exists, the signals that dump core therefore first close `descriptors`, of which a
// negative one is ignored. A signal that already has a handler, as under a sanitizer, keeps it.
//
// Thread ownership: one object at a time, on a thread that lives as long and has the descriptors.
class CrashHandler {
 public:
  explicit CrashHandler(std::array<int, 2> descriptors);
  CrashHandler(const CrashHandler&) = delete;
  CrashHandler& operator=(const CrashHandler&) = delete;
  ~CrashHandler();
};

}  // namespace rackfs
