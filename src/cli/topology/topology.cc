#include "cli/topology/topology.h"

#include <arpa/inet.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>
#include <utility>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include "cli/node/key_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kDefaultMasterPort = 7000;
constexpr int64_t kDefaultChunkserverPort = 7100;
constexpr int64_t kHttpPortOffset = 1000;
constexpr size_t kMaxNodeCount = 100'000;
constexpr size_t kMaxHostDirectoryCount = 1000;
// Leaves room for a port in the name of a chunkserver.
constexpr size_t kMaxHostBytes = 120;
constexpr const char* kRackBandwidthKey = "network.rack_bandwidth";

bool IsIpAddress(int family, const std::string& host) {
  in6_addr address{};
  return inet_pton(family, host.c_str(), &address) == 1;
}

bool IsValidHost(const std::string& host) {
  if (host == "0.0.0.0" || host == "::") return false;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_' ||
           character == '.';
  };
  return IsIpAddress(AF_INET6, host) ||
         (!host.empty() && host.size() <= kMaxHostBytes && absl::ascii_isalnum(host.front()) &&
          std::ranges::all_of(host, is_allowed));
}

// Host names are case-insensitive.
std::string NormalizeHost(const std::string& host) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(host));
}

Address FormatAddress(const std::string& host, int64_t port) {
  return absl::StrCat(absl::StrContains(host, ':') ? "[" + host + "]" : host, ":", port);
}

// Both paths are in normal form.
bool AreNested(const std::string& first_path, const std::string& second_path) {
  return (first_path + "/").starts_with(second_path + "/") ||
         second_path.starts_with(first_path + "/");
}

int64_t ReadPort(ConfigFile& table, int64_t default_port) {
  const int64_t port = table.GetInteger("port", default_port);
  if (port >= 1 && port <= UINT16_MAX - kHttpPortOffset) return port;
  table.RejectValue("port", "expected 1 to 64535, because HTTP uses this port plus 1000");
  return default_port;
}

std::string NormalizeDirectory(ConfigFile& table, const std::string& key, const std::string& text) {
  const fs::path path = (fs::path(text) / "").lexically_normal().parent_path();
  if (!path.is_absolute() || path == "/" || absl::StripAsciiWhitespace(text) != text) {
    table.RejectValue(key, absl::StrFormat("expected an absolute path below /, got \"%s\"", text));
  }
  return path;
}

// The bandwidths of `table` take precedence over `inherited_settings`.
SettingValues ReadBandwidths(ConfigFile& table, SettingValues inherited_settings) {
  BandwidthSettings bandwidths;
  SettingsRegistry registry;
  bandwidths.Register(registry);
  SettingValues settings = table.ApplySettings(registry);
  settings.merge(inherited_settings);
  return settings;
}

// Records each error in the table that causes it.
class TopologyReader {
 public:
  absl::StatusOr<std::vector<NodeConfig>> ReadNodes(ConfigFile& file) {
    common_config_.cluster_id = ReadIdentifier(file, "cluster_id");
    common_config_.key_file = kKeyFileName;
    common_config_.encryption = file.GetFlag("encryption", true);
    common_config_.settings = ReadSettings(file);
    common_config_.http_certificate_file = file.GetString("http_certificate_file", "");
    common_config_.http_private_key_file = file.GetString("http_private_key_file", "");
    audit_log_directory_ = file.GetString("audit_log_directory", "");
    if (file.HasKey("listen_host")) listen_host_ = file.GetString("listen_host");
    std::vector<ConfigFile> racks = file.GetTables("racks");
    std::vector<ConfigFile> hosts;
    if (file.HasKey("hosts")) hosts = file.GetTables("hosts");
    std::vector<ConfigFile> masters = file.GetTables("masters");
    std::vector<ConfigFile> chunkservers = file.GetTables("chunkservers");
    if (masters.size() > kMaxMasterCount) file.RejectValue("masters", "expected at most 9 masters");
    RETURN_IF_ERROR(file.Validate());

    for (ConfigFile& table : racks) RETURN_IF_ERROR(ReadRack(table));
    for (ConfigFile& table : hosts) RETURN_IF_ERROR(ReadHosts(table));
    for (ConfigFile& table : masters) RETURN_IF_ERROR(ReadMaster(table));
    for (ConfigFile& table : chunkservers) RETURN_IF_ERROR(ReadChunkservers(table));
    for (NodeConfig& node : nodes_) node.masters = masters_;
    return std::move(nodes_);
  }

 private:
  static constexpr size_t kMaxMasterCount = 9;

  struct Host {
    std::string rack;
    SettingValues settings;
    bool is_in_hosts_table = false;
    std::map<int64_t, std::string> nodes_by_port;
    std::vector<std::string> directories;
  };

  absl::Status ReadRack(ConfigFile& table) {
    const std::string rack = ReadIdentifier(table, "name");
    ReserveName(table, "name", rack);
    ReadZone(table, rack);
    const SettingValues settings = ReadBandwidths(table, common_config_.settings);
    for (const std::string& text : table.GetStrings("hosts")) {
      const std::string host = NormalizeHost(text);
      const auto [position, is_new] = hosts_.try_emplace(host, Host{rack, settings});
      if (!IsValidHost(host)) {
        table.RejectValue("hosts",
                          absl::StrFormat("expected the name or IP address of one machine, "
                                          "without a port, got \"%.200s\"",
                                          text));
      } else if (!is_new) {
        table.RejectValue(
            "hosts", absl::StrCat("host ", host, " is already in rack ", position->second.rack));
      }
      hosts_by_rack_[rack].push_back(host);
    }
    return table.Validate();
  }

  void ReadZone(ConfigFile& table, const std::string& rack) {
    const std::string zone = table.HasKey("zone") ? ReadIdentifier(table, "zone") : "";
    if (!zone.empty() && zones_.insert(zone).second) ReserveName(table, "zone", zone);
    zones_by_rack_[rack] = zone;
  }

  absl::Status ReadHosts(ConfigFile& table) {
    const SettingValues bandwidths = ReadBandwidths(table, {});
    if (table.HasKey(kRackBandwidthKey)) {
      table.RejectValue(kRackBandwidthKey, "all hosts of a rack share its uplink; set it in racks");
    }
    for (const std::string& text : table.GetStrings("names")) {
      const std::string name = NormalizeHost(text);
      const auto host = hosts_.find(name);
      if (host == hosts_.end()) {
        table.RejectValue("names", absl::StrCat("host ", name, " is in no rack"));
      } else if (std::exchange(host->second.is_in_hosts_table, true)) {
        table.RejectValue("names", absl::StrCat("host ", name, " is already in hosts"));
      } else {
        for (const auto& [key, value] : bandwidths) host->second.settings[key] = value;
      }
    }
    return table.Validate();
  }

  absl::Status ReadMaster(ConfigFile& table) {
    const std::string name = ReadIdentifier(table, "name");
    const std::string host = NormalizeHost(table.GetString("host"));
    const int64_t port = ReadPort(table, kDefaultMasterPort);
    const std::string directory =
        NormalizeDirectory(table, "data_directory", table.GetString("data_directory"));
    AddNode(table, NodeRole::kMaster, name, host, port, {directory});
    RETURN_IF_ERROR(table.Validate());
    masters_.push_back({name, nodes_.back().address, nodes_.back().rack});
    return absl::OkStatus();
  }

  absl::Status ReadChunkservers(ConfigFile& table) {
    const int64_t port = ReadPort(table, kDefaultChunkserverPort);
    std::vector<std::string> disks = table.GetStrings("disks");
    for (std::string& disk : disks) disk = NormalizeDirectory(table, "disks", disk);
    ASSIGN_OR_RETURN(const DiskBandwidths disk_bandwidths, ReadDiskBandwidths(table, disks));
    for (const std::string& host : SelectHosts(table)) {
      RETURN_IF_ERROR(table.Validate());
      std::string name = absl::StrReplaceAll(host, {{":", "_"}});
      if (port != kDefaultChunkserverPort) absl::StrAppend(&name, "-", port);
      AddNode(table, NodeRole::kChunkserver, name, host, port, disks, disk_bandwidths);
    }
    return table.Validate();
  }

  std::vector<std::string> SelectHosts(ConfigFile& table) {
    std::vector<std::string> hosts;
    if (table.HasKey("hosts")) {
      for (const std::string& host : table.GetStrings("hosts"))
        hosts.push_back(NormalizeHost(host));
    }
    if (table.HasKey("racks")) {
      const std::vector<std::string> racks = table.GetStrings("racks");
      for (const std::string& rack : std::set(racks.begin(), racks.end())) {
        if (!hosts_by_rack_.contains(rack)) table.RejectValue("racks", "unknown rack " + rack);
        std::ranges::copy(hosts_by_rack_[rack], std::back_inserter(hosts));
      }
    } else if (!table.HasKey("hosts")) {
      for (const auto& [name, host] : hosts_) hosts.push_back(name);
    }
    return hosts;
  }

  // Commands such as `drain` take the name of a zone, a rack or a server.
  void ReserveName(ConfigFile& table, const std::string& key, const std::string& name) {
    if (names_.insert(absl::AsciiStrToLower(name)).second) return;
    table.RejectValue(key, absl::StrCat("another ", zones_.empty() ? "" : "zone, ",
                                        "rack, master or chunkserver has the name ", name));
  }

  static void ReserveDirectory(ConfigFile& table, const std::string& key,
                               const std::string& host_name, Host& host, const std::string& path) {
    if (host.directories.size() >= kMaxHostDirectoryCount) {
      return table.RejectValue(
          key, absl::StrCat("a host has at most ", kMaxHostDirectoryCount, " disks"));
    }
    for (const std::string& other_path : host.directories) {
      if (!AreNested(path, other_path)) continue;
      table.RejectValue(key, absl::StrCat(path, " overlaps ", other_path, " on host ", host_name));
    }
    host.directories.push_back(path);
  }

  void AddNode(ConfigFile& table, NodeRole role, const std::string& name,
               const std::string& host_name, int64_t port,
               const std::vector<std::string>& directories,
               const DiskBandwidths& disk_bandwidths = {}) {
    const bool is_master = role == NodeRole::kMaster;
    const std::string host_key = is_master ? "host" : "hosts";
    if (!hosts_.contains(host_name)) {
      return table.RejectValue(host_key, absl::StrCat("host ", host_name, " is in no rack"));
    }
    if (nodes_.size() >= kMaxNodeCount) {
      return table.RejectValue(host_key,
                               absl::StrCat("a cluster has at most ", kMaxNodeCount, " nodes"));
    }
    Host& host = hosts_.at(host_name);
    for (const int64_t used_port : {port, port + kHttpPortOffset}) {
      const auto [position, is_new] = host.nodes_by_port.emplace(used_port, name);
      if (is_new) continue;
      table.RejectValue("port", absl::StrFormat("%s already uses port %d on host %s",
                                                position->second, used_port, host_name));
    }
    ReserveName(table, is_master ? "name" : "hosts", name);
    for (const std::string& path : directories) {
      ReserveDirectory(table, is_master ? "data_directory" : "disks", host_name, host, path);
    }
    NodeConfig& node = nodes_.emplace_back(common_config_);
    node.role = role;
    node.name = name;
    node.rack = host.rack;
    node.zone = zones_by_rack_.at(host.rack);
    node.host = host_name;
    node.address = FormatAddress(host_name, port);
    node.listen_address = FormatAddress(SelectListenHost(host_name), port);
    node.http_address = FormatAddress(SelectListenHost(host_name), port + kHttpPortOffset);
    node.directories = directories;
    node.disk_bandwidths = disk_bandwidths;
    // A master keeps the cluster's values, which it assumes for a chunkserver that reports none.
    if (!is_master) node.settings = SelectChunkserverSettings(host.settings);
    if (is_master && !audit_log_directory_.empty()) {
      node.audit_log_file = fs::path(audit_log_directory_) / (name + ".audit.log");
    }
  }

  // On Debian a machine's own name resolves to 127.0.1.1, which others cannot reach.
  std::string SelectListenHost(const std::string& host) const {
    const bool is_bindable =
        host == "localhost" || IsIpAddress(AF_INET, host) || IsIpAddress(AF_INET6, host);
    return listen_host_.value_or(is_bindable ? host : "::");
  }

  NodeConfig common_config_;
  std::string audit_log_directory_;
  std::optional<std::string> listen_host_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, std::vector<std::string>> hosts_by_rack_;
  std::map<std::string, std::string> zones_by_rack_;
  std::set<std::string> zones_;
  std::set<std::string> names_;
  std::vector<Member> masters_;
  std::vector<NodeConfig> nodes_;
};

}  // namespace

absl::StatusOr<std::vector<NodeConfig>> ReadTopology(ConfigFile& file) {
  return TopologyReader().ReadNodes(file);
}

}  // namespace rackfs
