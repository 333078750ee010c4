#pragma once

#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "client/client_core.h"
#include "common/testing.h"
#include "runtime/synchronization.h"
#include "simulation/harness/simulated_cluster.h"
#include "simulation/harness/simulation_log.h"

namespace rackfs {

// One client and a simulated cluster that accepts writes.
class ClientCoreTest : public ::testing::Test {
 protected:
  static SimulatedClusterOptions MakeOptions(uint64_t chunk_bytes) {
    SimulatedClusterOptions options;
    options.master.chunk_bytes = chunk_bytes;
    return options;
  }

  // --gtest_random_seed selects another execution.
  explicit ClientCoreTest(const SimulatedClusterOptions& options = {})
      : cluster_(GTEST_FLAG_GET(random_seed), options) {
    world_.RunFor(5s);
  }

  template <typename T>
  T RunTask(Task<T> task) {
    return client_.RunTask(std::move(task));
  }

  template <typename T>
  Promise<T> StartInBackground(Task<T> task) {
    return StartTask(client_.process->GetRuntime(), std::move(task));
  }

  template <typename T>
  T WaitForResult(const Promise<T>& result) {
    return *RunTask(result.TakeValue());
  }

  double GetSecondsSince(TimePoint start_time) { return ToSeconds(world_.GetTime() - start_time); }

  Buffer GenerateData(size_t size) { return Buffer::CopyFrom(world_.GetRandom().GetBytes(size)); }

  Buffer WriteRandomFile(const std::string& path, size_t size) {
    Buffer data = GenerateData(size);
    EXPECT_OK(RunTask(core_.WriteFile({.path = path}, data)));
    return data;
  }

  void ExpectContent(const std::string& path, std::string_view expected) {
    ASSERT_OK_AND_ASSIGN(const Buffer actual, RunTask(core_.ReadFile(path)));
    ASSERT_EQ(actual.size(), expected.size());
    EXPECT_TRUE(actual.GetView() == expected);
  }

  // Appends the bytes of `stream` to `output` until it ends or fails.
  absl::Status DrainStream(StreamReader& stream, std::string& output) {
    while (true) {
      ASSIGN_OR_RETURN(const Buffer data, RunTask(stream.ReadNext()));
      if (data.empty()) return absl::OkStatus();
      output += data.GetView();
    }
  }

  std::vector<ExtentInfo> LocateExtents(const std::string& path) {
    return RunTask(core_.LocateFile(path)).value().extents;
  }

  SimulatedDisk& GetDisk(const ReplicaInfo& replica) {
    return *world_.GetHost(replica.server_name).FindDisk(replica.disk_path);
  }

  // Flips a bit of the byte at `offset` of the file, whose bytes are `content`, in one replica.
  void DamageByte(const std::string& path, const Buffer& content, uint64_t offset,
                  size_t replica_index) {
    const ExtentInfo extent = RunTask(core_.LocateFile(path, {offset, 1})).value().extents.at(0);
    SimulatedDisk& disk = GetDisk(extent.replicas.at(replica_index));
    for (const std::string& file_path : disk.ListFiles()) {
      if (!file_path.starts_with(absl::StrFormat("replicas/%016x", extent.chunk_id))) continue;
      const size_t position = disk.ReadFile(file_path)->find(content.GetView().substr(offset, 16));
      ASSERT_OK(disk.FlipBit(file_path, position));
      return;
    }
    FAIL() << "the replica file is missing";
  }

  // Applies `fault` to the hosts of the chunkservers in `rack`.
  void FailChunkservers(const std::string& rack, void (SimulatedHost::*fault)()) {
    for (ServerNode* node : cluster_.GetNodesInRack(rack)) {
      if (!node->is_master) (node->host->*fault)();
    }
  }

  // The bytes that the first client has sent and received.
  NetworkInterface& GetClientInterface() { return world_.GetHost("client").GetInterface(); }

  SimulatedCluster cluster_;
  SimulatedWorld& world_ = cluster_.GetWorld();
  ScopedSimulationLog log_{world_.GetEvents(), spdlog::level::critical};
  ClientNode client_ = cluster_.StartClient("client");
  ClientCore& core_ = *client_.core;
};

class LargeChunkTest : public ClientCoreTest {
 protected:
  LargeChunkTest() : ClientCoreTest(MakeOptions(256 * kMiB)) {}
};

}  // namespace rackfs
