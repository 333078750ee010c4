#include "cli/node/node_config.h"

#include <algorithm>
#include <filesystem>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include "common/status.h"
#include "common/units.h"
#include "paxos/core/membership.h"

namespace rackfs {
namespace {

constexpr size_t kMaxIdentifierBytes = 128;

Address ReadAddress(ConfigFile& file, const std::string& key,
                    const std::optional<Address>& default_address = std::nullopt) {
  Address address = file.GetString(key, default_address);
  const size_t separator = address.rfind(':');
  uint32_t port = 0;
  if (separator == 0 || separator == std::string::npos ||
      !absl::SimpleAtoi(address.substr(separator + 1), &port) || port == 0 || port > UINT16_MAX) {
    file.RejectValue(key, "expected HOST:PORT with a port from 1 to 65535");
  }
  return address;
}

absl::StatusOr<std::vector<Member>> ReadMasters(ConfigFile& file) {
  std::vector<Member> masters;
  for (ConfigFile& table : file.GetTables("masters")) {
    const Member master = {ReadIdentifier(table, "name"), ReadAddress(table, "address"),
                           ReadIdentifier(table, "rack")};
    for (const Member& other : masters) {
      if (other.name == master.name) table.RejectValue("name", "another master has this name");
      if (other.address == master.address) {
        table.RejectValue("address", "another master has this address");
      }
    }
    RETURN_IF_ERROR(table.Validate());
    masters.push_back(master);
  }
  if (masters.size() < kMinMasterCount) file.RejectValue("masters", "expected at least 3 masters");
  if (const absl::Status status = paxos::GetMemberRacks(masters).Validate(); !status.ok()) {
    file.RejectValue("masters", std::string(status.message()));
  }
  return masters;
}

}  // namespace

std::string ReadIdentifier(ConfigFile& file, const std::string& key) {
  std::string identifier = file.GetString(key);
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  if (identifier.empty() || identifier.size() > kMaxIdentifierBytes ||
      !std::ranges::all_of(identifier, is_allowed)) {
    file.RejectValue(key, "expected 1 to 128 letters, digits, '-', '_' or '.'");
  }
  return identifier;
}

SettingValues ReadSettings(ConfigFile& file) {
  NodeSettings settings;
  SettingsRegistry registry;
  settings.Register(registry);
  return file.ApplySettings(registry);
}

absl::StatusOr<DiskBandwidths> ReadDiskBandwidths(ConfigFile& file,
                                                  const std::vector<std::string>& disks) {
  DiskBandwidths bandwidths;
  if (!file.HasKey("disk_bandwidths")) return bandwidths;
  const auto normalize_path = [](const std::string& path) {
    return (std::filesystem::path(path) / "").lexically_normal();
  };
  uint64_t bytes_per_second = 0;
  SettingsRegistry registry;
  registry.AddRate("bandwidth", &bytes_per_second, "");
  for (ConfigFile& table : file.GetTables("disk_bandwidths")) {
    const auto disk =
        std::ranges::find(disks, normalize_path(table.GetString("disk")), normalize_path);
    const std::string bandwidth = table.GetString("bandwidth");
    table.ApplySettings(registry);
    if (disk == disks.end()) {
      table.RejectValue("disk", "expected one of the paths in disks");
    } else if (!bandwidths.emplace(disk - disks.begin(), bandwidth).second) {
      table.RejectValue("disk", "the disk already has a bandwidth");
    }
    RETURN_IF_ERROR(table.Validate());
  }
  return bandwidths;
}

std::string GetRoleName(NodeRole role) {
  return role == NodeRole::kMaster ? "master" : "chunkserver";
}

void NodeSettings::Register(SettingsRegistry& registry) {
  bandwidth.Register(registry);
  master.Register(registry);
  chunkserver.Register(registry);
  registry.AddFlag("log.debug", &log_debug_messages, "Whether servers also log debug messages");
}

SettingValues SelectChunkserverSettings(SettingValues values) {
  NodeSettings settings;
  SettingsRegistry master_registry;
  SettingsRegistry chunkserver_registry;
  settings.master.Register(master_registry);
  settings.chunkserver.Register(chunkserver_registry);
  std::erase_if(values, [&](const auto& entry) {
    return master_registry.GetSettings().contains(entry.first) &&
           !chunkserver_registry.GetSettings().contains(entry.first);
  });
  return values;
}

absl::StatusOr<NodeSettings> ParseNodeSettings(const SettingValues& values) {
  NodeSettings settings;
  SettingsRegistry registry;
  settings.Register(registry);
  for (const auto& [key, text] : values) RETURN_IF_ERROR(registry.SetValue(key, text));
  if (const uint64_t limit = settings.chunkserver.memory_limit_bytes;
      limit > 0 && limit < kMinChunkserverMemoryBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("chunkserver.memory_limit: expected 0 or at least %s, got %s",
                        FormatSize(kMinChunkserverMemoryBytes), FormatSize(limit)));
  }
  return settings;
}

absl::StatusOr<NodeConfig> LoadNodeConfig(const std::string& path) {
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::Load(path));
  NodeConfig config;
  config.cluster_id = ReadIdentifier(file, "cluster_id");
  config.key_file = file.GetString("key_file");
  config.encryption = file.GetFlag("encryption", true);
  config.name = ReadIdentifier(file, "name");
  config.rack = ReadIdentifier(file, "rack");
  if (file.HasKey("zone")) config.zone = ReadIdentifier(file, "zone");
  config.address = ReadAddress(file, "address");
  config.listen_address = ReadAddress(file, "listen_address", config.address);
  config.host = file.GetString("host", config.address.substr(0, config.address.rfind(':')));
  if (file.HasKey("http_address")) config.http_address = ReadAddress(file, "http_address");
  config.http_certificate_file = file.GetString("http_certificate_file", "");
  config.http_private_key_file = file.GetString("http_private_key_file", "");
  if (file.HasKey("disks")) {
    config.role = NodeRole::kChunkserver;
    config.directories = file.GetStrings("disks");
    ASSIGN_OR_RETURN(config.disk_bandwidths, ReadDiskBandwidths(file, config.directories));
  } else {
    config.directories = {file.GetString("data_directory")};
    config.audit_log_file = file.GetString("audit_log_file", "");
  }
  ASSIGN_OR_RETURN(config.masters, ReadMasters(file));
  config.settings = ReadSettings(file);
  RETURN_IF_ERROR(file.Validate());
  return config;
}

std::string ResolveConfigPath(const std::string& config_path, const std::string& path) {
  namespace fs = std::filesystem;
  return (fs::canonical(fs::absolute(config_path).parent_path()) / path).lexically_normal();
}

std::string FormatNodeConfig(const NodeConfig& config) {
  std::string text;
  const auto add_string = [&](const std::string& key, const std::string& value) {
    absl::StrAppend(&text, key, " = ", QuoteTomlString(value), "\n");
  };
  add_string("cluster_id", config.cluster_id);
  add_string("key_file", config.key_file);
  absl::StrAppend(&text, "encryption = ", config.encryption ? "true" : "false", "\n\n");
  add_string("name", config.name);
  add_string("rack", config.rack);
  if (!config.zone.empty()) add_string("zone", config.zone);
  add_string("host", config.host);
  add_string("address", config.address);
  if (config.listen_address != config.address) add_string("listen_address", config.listen_address);
  for (const auto& [key, value] : {std::pair{"http_address", config.http_address},
                                   {"http_certificate_file", config.http_certificate_file},
                                   {"http_private_key_file", config.http_private_key_file},
                                   {"audit_log_file", config.audit_log_file}}) {
    if (!value.empty()) add_string(key, value);
  }
  if (config.role == NodeRole::kMaster) {
    add_string("data_directory", config.directories.front());
  } else {
    absl::StrAppend(&text, "disks = ", FormatTomlArray(config.directories), "\n");
  }
  if (!config.disk_bandwidths.empty()) {
    text += "disk_bandwidths = [\n";
    for (const auto& [index, bandwidth] : config.disk_bandwidths) {
      absl::StrAppendFormat(&text, "  { disk = %s, bandwidth = %s },\n",
                            QuoteTomlString(config.directories[index]), QuoteTomlString(bandwidth));
    }
    text += "]\n";
  }
  text += "\nmasters = [\n";
  for (const Member& master : config.masters) {
    absl::StrAppendFormat(&text, "  { name = %s, rack = %s, address = %s },\n",
                          QuoteTomlString(master.name), QuoteTomlString(master.rack),
                          QuoteTomlString(master.address));
  }
  text += "]\n\n";
  for (const auto& [key, value] : config.settings) add_string(key, value);
  return text;
}

}  // namespace rackfs
