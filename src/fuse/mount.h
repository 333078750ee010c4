#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "common/clock.h"
#include "rackfs/client.h"

namespace rackfs {

struct MountOptions {
  std::string mount_point;
  // The directory of the cluster that appears at `mount_point`.
  std::string root_path = "/";
  bool is_read_only = false;
  // The time for which the kernel may reuse attributes and the names of directories. That saves two
  // of the three master requests of stat("a/b"). It is off by default because fstat() and calls on
  // directories can then miss another client's change. Turn it on for trees that other clients do
  // not change. journal/mount-request-path.md has the measurements.
  Duration metadata_cache_timeout = 0s;
  // Bounds the written bytes that wait outside of ClientConfig::memory_bytes.
  uint64_t write_buffer_bytes = 0;
  // Called once the file system is mounted.
  std::function<void()> on_mounted;
};

// Serves the mount until it is unmounted or the process receives SIGINT, SIGTERM or SIGHUP. Returns
// an error if mounting fails, or if pending writes of files that were still open fail.
absl::Status ServeMount(Client& client, const MountOptions& options);

}  // namespace rackfs
