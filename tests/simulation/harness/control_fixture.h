#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "common/testing.h"
#include "simulation/harness/invariant_checker.h"
#include "simulation/harness/link_observer.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {

using Nodes = std::vector<ServerNode*>;

// A simulated cluster with one file, "/data/file", of 1 MiB chunks.
class ControlTest : public ::testing::Test {
 protected:
  void StartCluster(uint64_t chunk_count) {
    cluster_.emplace(seed_, options_);
    log_.emplace(GetWorld().GetEvents(), spdlog::level::critical);
    client_ = cluster_->StartClient("client");
    // Placement starts with the first three racks that register.
    ASSERT_TRUE(WaitForStatus(
        [&](const auto& status) { return status.writable_racks() == options_.rack_count; }));
    GetWorld().RunFor(1s);
    content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(chunk_count * kMiB));
    ASSERT_OK(WriteFile("/data/file"));
    // Lets the unused chunks of the client be released and deleted.
    GetWorld().RunFor(15s);
  }

  SimulatedWorld& GetWorld() { return cluster_->GetWorld(); }

  absl::Status WriteFile(const std::string& path) {
    return client_
        .RunTask(client_.core->WriteFile({.path = path, .create_parents = true}, content_))
        .status();
  }

  void ExpectFullRedundancy() {
    EXPECT_OK(InvariantChecker(*cluster_, faults_).CheckFullRedundancy());
    ASSERT_OK_AND_ASSIGN(const Buffer bytes, client_.RunTask(client_.core->ReadFile("/data/file")));
    EXPECT_TRUE(bytes.GetView() == content_.GetView());
  }

  proto::ClusterStatus FetchStatus() {
    return client_.RunTask(client_.core->GetClusterStatus({})).value();
  }

  bool WaitForStatus(const std::function<bool(const proto::ClusterStatus&)>& predicate,
                     Duration timeout = 2min) {
    for (const TimePoint deadline = GetWorld().GetTime() + timeout;
         GetWorld().GetTime() < deadline;) {
      if (predicate(FetchStatus())) return true;
      GetWorld().RunFor(100ms);
    }
    return false;
  }

  bool WaitForRepair(uint32_t dead_count) {
    return WaitForStatus([&](const auto& status) {
      return status.chunkservers().dead() == dead_count && status.chunks().under_replicated() == 0;
    });
  }

  absl::Status Administer(const std::function<void(proto::AdministrationRequest&)>& fill_request) {
    proto::AdministrationRequest request;
    fill_request(request);
    return client_.RunTask(client_.core->AdministerCluster(request)).status();
  }

  absl::StatusOr<proto::DrainResponse> Drain(const std::string& target) {
    proto::DrainRequest request;
    request.set_target(target);
    return client_.RunTask(client_.core->DrainTarget(request));
  }

  // Returns the nodes whose name starts with `prefix`.
  Nodes SelectNodes(const std::string& prefix = "chunkserver") {
    Nodes nodes;
    for (ServerNode& node : cluster_->GetNodes()) {
      if (node.GetName().starts_with(prefix)) nodes.push_back(&node);
    }
    return nodes;
  }

  void CutPower(const Nodes& nodes) {
    for (ServerNode* node : nodes) {
      node->host->CutPower();
      faults_.lost_servers.insert(node->GetName());
    }
  }

  void StartNodes(const Nodes& nodes) {
    for (ServerNode* node : nodes) {
      cluster_->StartNode(*node);
      faults_.lost_servers.erase(node->GetName());
    }
  }

  // Returns "SERVER:PATH" for each replica file.
  static std::set<std::string> ListReplicas(const Nodes& nodes) {
    std::set<std::string> replicas;
    for (const ServerNode* node : nodes) {
      for (const std::string& path : node->disks.front()->ListFiles()) {
        if (path.ends_with(".sealed")) replicas.insert(node->GetName() + ":" + path);
      }
    }
    return replicas;
  }

  // Returns the disk and the path of each replica file of the chunk at `index` of the file.
  std::vector<std::pair<SimulatedDisk*, std::string>> FindReplicaFiles(size_t index) {
    const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
    const std::string prefix = absl::StrFormat("replicas/%016x", layout.extents[index].chunk_id);
    std::vector<std::pair<SimulatedDisk*, std::string>> files;
    for (const ServerNode* node : SelectNodes()) {
      for (const std::string& path : node->disks.front()->ListFiles()) {
        if (path.starts_with(prefix)) files.emplace_back(node->disks.front(), path);
      }
    }
    return files;
  }

  size_t CountCopysets() {
    const FileLayout layout = client_.RunTask(client_.core->LocateFile("/data/file")).value();
    std::set<std::set<DiskId>> copysets;
    for (const auto& extent : layout.extents) {
      std::set<DiskId> disk_ids;
      for (const auto& replica : extent.replicas) disk_ids.insert(replica.disk_id);
      copysets.insert(std::move(disk_ids));
    }
    return copysets.size();
  }

  void ObserveLinks() {
    for (const ServerNode* node : SelectNodes()) observer_.AddLinks(node->host->GetInterface());
    observer_.SampleContinuously(GetWorld().GetEvents());
  }

  // Kills the chunkservers of rack 0, runs `inject_fault` during the repair, and returns the time
  // until full redundancy minus the promised bound.
  double MeasureRackRepair(const std::function<void()>& inject_fault = [] {}) {
    const Nodes lost_nodes = SelectNodes("chunkserver0-");
    const auto lost_bytes = static_cast<double>(ListReplicas(lost_nodes).size() * kMiB);
    const BandwidthSettings& bandwidth = options_.bandwidth;
    const double rack_rate =
        0.25 * std::min(bandwidth.host_bandwidth * lost_nodes.size(), bandwidth.rack_bandwidth);
    const double bound_seconds =
        ToSeconds(options_.master.control.dead_timeout) +
        kMiB / (0.25 * std::min(bandwidth.host_bandwidth, bandwidth.rack_bandwidth)) +
        1.25 * lost_bytes / (options_.rack_count - 1) / rack_rate;
    ObserveLinks();
    const TimePoint start_time = GetWorld().GetTime();
    CutPower(lost_nodes);
    GetWorld().RunFor(options_.master.control.dead_timeout + 2s);
    inject_fault();
    EXPECT_TRUE(WaitForRepair(lost_nodes.size()));
    return ToSeconds(GetWorld().GetTime() - start_time) - bound_seconds;
  }

  // --gtest_random_seed selects another execution.
  uint64_t seed_ = 1 + GTEST_FLAG_GET(random_seed);
  SimulatedClusterOptions options_;
  LinkObserver observer_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<ScopedSimulationLog> log_;
  FaultRecord faults_;
  ClientNode client_;
  Buffer content_;
};

}  // namespace rackfs
