#pragma once

#include <functional>
#include <string>

#include "rackfs/client.h"

namespace rackfs {

struct MountOptions {
  std::string mount_point;
  // The directory of the cluster that appears at `mount_point`.
  std::string root_path = "/";
  bool is_read_only = false;
  // Called once the file system is mounted.
  std::function<void()> on_mounted;
};

// Serves the mount until it is unmounted or the process receives SIGINT, SIGTERM or SIGHUP. Returns
// an error if mounting fails, or if pending writes of files that were still open fail.
absl::Status ServeMount(Client& client, const MountOptions& options);

}  // namespace rackfs
