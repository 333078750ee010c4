#pragma once

#include <map>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "chunkserver/chunkserver_options.h"
#include "common/config_file.h"
#include "common/settings.h"
#include "master/master_options.h"

namespace rackfs {

inline constexpr uint64_t kMinMasterCount = 3;

enum class NodeRole { kMaster, kChunkserver };

// Returns "master" or "chunkserver", which is also the name of the command.
std::string GetRoleName(NodeRole role);

// Setting values as the operator wrote them, by key.
using SettingValues = std::map<std::string, std::string>;

// The settings of both roles. Every key is valid on every node, so that one list serves a cluster.
struct NodeSettings {
  BandwidthSettings bandwidth;
  MasterSettings master;
  ChunkserverSettings chunkserver;
  bool log_debug_messages = false;

  void Register(SettingsRegistry& registry);
};

absl::StatusOr<NodeSettings> ParseNodeSettings(const SettingValues& values);

// Omits the settings that only masters use.
SettingValues SelectChunkserverSettings(SettingValues values);

// Getters in the manner of ConfigFile. An identifier is the name of a cluster, node or rack.
std::string ReadIdentifier(ConfigFile& file, const std::string& key);
SettingValues ReadSettings(ConfigFile& file);

// Rates as the operator wrote them, by the index of a disk in the key "disks".
using DiskBandwidths = std::map<size_t, std::string>;

// Reads the optional key "disk_bandwidths", whose paths must be in `disks`.
absl::StatusOr<DiskBandwidths> ReadDiskBandwidths(ConfigFile& file,
                                                  const std::vector<std::string>& disks);

// The configuration file of one master or chunkserver.
struct NodeConfig {
  NodeRole role = NodeRole::kMaster;
  std::string cluster_id;
  std::string key_file;
  bool encryption = true;
  std::string name;
  std::string rack;
  // Empty if the key is absent.
  std::string zone;
  std::string host;
  Address address;
  Address listen_address;
  // Serves the metrics and the dashboard. These four fields are empty if their key is absent.
  Address http_address;
  std::string http_certificate_file;
  std::string http_private_key_file;
  std::string audit_log_file;
  // The data directory of a master, or the disks of a chunkserver.
  std::vector<std::string> directories;
  DiskBandwidths disk_bandwidths;
  std::vector<Member> masters;
  SettingValues settings;
};

// Relative paths in the result are relative to the directory of `path`; see ResolveConfigPath().
absl::StatusOr<NodeConfig> LoadNodeConfig(const std::string& path);

// Returns the absolute form of a `path` that appears in the file `config_path`.
std::string ResolveConfigPath(const std::string& config_path, const std::string& path);

// Returns the TOML text from which LoadNodeConfig() reads `config`.
std::string FormatNodeConfig(const NodeConfig& config);

}  // namespace rackfs
