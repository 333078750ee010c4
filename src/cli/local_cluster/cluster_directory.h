#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "cli/node/node_config.h"

namespace rackfs {

struct ClusterShape {
  uint64_t rack_count = 5;
  uint64_t chunkservers_per_rack = 2;
  // The racks receive the masters in turn.
  uint64_t master_count = 5;
  // The zones receive the racks in turn. Zero means no zones.
  uint64_t zone_count = 0;
};

// Returns the size of a master group that restarts without one of `rack_count` racks.
uint64_t GetDefaultMasterCount(uint64_t rack_count, uint64_t zone_count);

absl::Status ValidateShape(const ClusterShape& shape);

struct LocalNode {
  NodeConfig config;
  std::string config_path;
  std::string data_directory;
  std::string log_path;
  std::string lock_path;
};

// The files of a local cluster. Only the data directories are below a rack's directory, so that a
// rack can be a file system of its own.
//
//   client.toml   cluster.key   config/NODE.toml   logs/NODE.log   run/NODE.lock   RACK/NODE/
//   audit/MASTER.log
class ClusterDirectory {
 public:
  explicit ClusterDirectory(const std::string& path)
      : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(path))) {}

  std::string GetPath() const { return path_; }
  std::string GetClientConfigPath() const { return path_ / "client.toml"; }
  bool HasCluster() const { return std::filesystem::exists(path_ / "config"); }

  // Writes the keys and configuration files of a new cluster. HasCluster() becomes true atomically.
  absl::Status CreateCluster(const ClusterShape& shape, const SettingValues& settings) const;

  // Returns the masters, then the chunkservers, each in the order of their ports.
  absl::StatusOr<std::vector<LocalNode>> LoadNodes() const;

 private:
  std::filesystem::path path_;
};

}  // namespace rackfs
