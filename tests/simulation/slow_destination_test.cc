// Each path that writes, beside one faulty chunkserver that keeps sending heartbeats.

#include <optional>
#include <tuple>

#include "runtime/synchronization.h"
#include "simulation/harness/slow_server_faults.h"
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

// The parameters are the fault, and the index of the faulty server among the three of a new chunk.
class SlowDestinationTest
    : public SingleCopyTest,
      public ::testing::WithParamInterface<std::tuple<SlowServerFault, size_t>> {
 protected:
  static constexpr uint64_t kChunkMib = 8;
  static constexpr uint64_t kColdChunkMib = 6;

  SlowDestinationTest() {
    options_.rack_count = 5;
    options_.chunkservers_per_rack = 2;
    options_.use_encryption = false;
    options_.master.chunk_bytes = kChunkMib * kMiB;
    options_.master.enable_parity = false;
    options_.master.control.scrub_period = 24h;
  }

  // `run_operation` starts a cluster, and calls StartFault() once it knows the servers that the
  // operation uses. It runs once without the fault and once with it. `add_load` follows if the
  // status names no server, for an operation that leaves one after a single request.
  void ExpectBoundedDelay(const std::function<void()>& run_operation,
                          const std::function<void()>& add_load = nullptr) {
    ASSERT_NO_FATAL_FAILURE(run_operation());
    const Duration healthy_duration = GetWorld().GetTime() - start_time_;
    EXPECT_EQ(FetchStatus().faults_size(), faults_.lost_servers.size());
    log_.reset();
    faults_ = {};
    injects_fault_ = true;

    ASSERT_NO_FATAL_FAILURE(run_operation());

    EXPECT_LE(ToSeconds(GetWorld().GetTime() - start_time_ - healthy_duration),
              ToSeconds(kMaxSlowServerDelay));
    if (add_load && ListNamedServers(FetchStatus()).empty()) add_load();
    WaitForStatus([&](const auto& status) { return !ListNamedServers(status).empty(); },
                  kMaxSlowServerDelay);
    EXPECT_EQ(ListNamedServers(FetchStatus()), std::set({faulty_name_}));
  }

  void StartFault(const Nodes& nodes) {
    const auto [fault, index] = GetParam();
    start_time_ = GetWorld().GetTime();
    faulty_name_ = nodes.at(index)->GetName();
    if (injects_fault_) InjectFault(*nodes.at(index), fault);
  }

  std::set<std::string> ListNamedServers(const proto::ClusterStatus& status) const {
    std::set<std::string> names;
    for (const proto::ClusterStatus::Fault& fault : status.faults()) {
      if (!faults_.lost_servers.contains(fault.server())) names.insert(fault.server());
    }
    return names;
  }

  // Unlike WaitUntil(), it notices a state that lasts for a millisecond.
  bool PollUntil(const std::function<bool()>& predicate) {
    const TimePoint deadline = GetWorld().GetTime() + 2min;
    while (!predicate() && GetWorld().GetTime() < deadline) GetWorld().RunFor(1ms);
    return predicate();
  }

  void StartFaultAtNextOpenChunk() {
    ChunkId chunk_id = 0;
    ASSERT_TRUE(PollUntil([&] {
      const ChunkTable& chunks = GetState().GetChunks();
      for (DiskIndex disk = 0; disk < GetState().GetServers().GetDiskCount(); ++disk) {
        for (const ChunkSlot slot : chunks.GetInventory(disk).open_slots)
          chunk_id = chunks.GetChunkId(slot);
      }
      return chunk_id != 0;
    }));
    StartFault(ListHolders(chunk_id));
  }

  // The first parity member of a standard stripe has three servers, the first being the encoder.
  void StartFaultAtNextStripe() {
    ASSERT_TRUE(PollUntil([&] { return HasPendingStripe(); }));
    const StripeTable& stripes = GetState().GetStripes();
    const Stripe* stripe = stripes.FindStripe(*stripes.GetPendingStripeIds().begin());
    Nodes nodes;
    for (const ChunkId chunk_id : stripe->GetParityChunkIds()) {
      for (ServerNode* node : ListHolders(chunk_id)) {
        if (std::ranges::count(nodes, node) == 0) nodes.push_back(node);
      }
    }
    StartFault(nodes);
  }

  void RepairAfterLoss(const Nodes& lost_nodes) {
    CutPower(lost_nodes);
    ASSERT_TRUE(PollUntil([&] { return !GetState().GetRepairTasks().empty(); }));
    const ServerTable& servers = GetState().GetServers();
    const DiskIndex disk =
        servers.FindDisk(GetState().GetRepairTasks().begin()->second.disk_id()).value();
    StartFault({&cluster_->GetNode(servers.GetServerOfDisk(disk).name)});
    ASSERT_TRUE(WaitForRepair(lost_nodes.size()));
  }

  void UseColdCluster() {
    options_.rack_count = 10;
    options_.master.chunk_bytes = kColdChunkMib * kMiB;
    UseFastServers();
  }

  // Shortens the work that precedes the use of the faulty server, and is repeated without it.
  void UseFastServers() {
    options_.bandwidth = {.host_bandwidth = 1'250'000'000, .disk_bandwidth = 500'000'000};
  }

  void StartColdConversion() {
    StartCluster(kDataCount * kColdChunkMib);
    ASSERT_OK(SetRule("/data"));
  }

  bool injects_fault_ = false;
  std::string faulty_name_;
  TimePoint start_time_;
};

class SlowChainTest : public SlowDestinationTest {};
class SlowCopyTest : public SlowDestinationTest {};

TEST_P(SlowChainTest, UploadLeavesTheServer) {
  options_.master.chunk_bytes = 256 * kMiB;
  ExpectBoundedDelay(
      [&] {
        StartCluster(0);
        content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(32 * kMiB));
        const auto upload = StartTask(client_.process->GetRuntime(),
                                      client_.core->WriteFile({.path = "/upload"}, content_));
        StartFaultAtNextOpenChunk();
        ASSERT_OK(client_.RunTask(upload.TakeValue()).value());
      },
      [&] {
        for (int index = 0; index < 1000 && ListNamedServers(FetchStatus()).empty(); ++index) {
          GetWorld().RunFor(50ms);
          const ClientNode writer = cluster_->StartClient(absl::StrCat("writer", index));
          StartTask(writer.process->GetRuntime(),
                    writer.core->WriteFile({.path = absl::StrCat("/upload", index)},
                                           content_.Slice(0, kMiB)));
        }
      });
}

TEST_P(SlowChainTest, CompactionLeavesTheDestination) {
  UseFastServers();
  options_.master.chunk_bytes = 32 * kMiB;
  options_.master.compaction_interval = 1s;
  ExpectBoundedDelay([&] {
    StartCluster(32);
    const std::vector<ChunkId> chunk_ids = ListChunkIds();
    ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", 8 * kMiB)));
    ASSERT_NO_FATAL_FAILURE(StartFaultAtNextOpenChunk());
    ASSERT_TRUE(WaitUntil([&] { return ListChunkIds().front() != chunk_ids.front(); }));
  });
}

TEST_P(SlowCopyTest, CompactionLeavesTheSource) {
  UseFastServers();
  options_.master.chunk_bytes = 32 * kMiB;
  options_.master.compaction_interval = 1s;
  ExpectBoundedDelay([&] {
    StartCluster(32);
    const std::vector<ChunkId> chunk_ids = ListChunkIds();
    const Nodes holders = ListHolders(chunk_ids.front());
    const auto count_sent_bytes = [](const ServerNode* node) {
      return node->host->GetInterface().egress.transferred_bytes;
    };
    std::map<const ServerNode*, uint64_t> initial_bytes;
    for (const ServerNode* node : holders) initial_bytes[node] = count_sent_bytes(node);
    ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", 15 * kMiB)));
    ServerNode* source = nullptr;
    ASSERT_TRUE(PollUntil([&] {
      for (ServerNode* node : holders) {
        if (count_sent_bytes(node) > initial_bytes[node] + kMiB / 2) source = node;
      }
      return source != nullptr;
    }));
    StartFault({source});
    ASSERT_TRUE(WaitUntil([&] { return ListChunkIds().front() != chunk_ids.front(); }));
  });
}

TEST_P(SlowChainTest, EncodingLeavesTheServer) {
  options_.master.enable_parity = true;
  UseFastServers();
  ExpectBoundedDelay([&] {
    StartCluster(2 * kChunkMib);
    ASSERT_NO_FATAL_FAILURE(StartFaultAtNextStripe());
    ASSERT_TRUE(WaitForParity());
  });
}

TEST_P(SlowChainTest, ColdEncodingLeavesTheServer) {
  UseColdCluster();
  ExpectBoundedDelay([&] {
    StartColdConversion();
    ASSERT_NO_FATAL_FAILURE(StartFaultAtNextStripe());
    ASSERT_TRUE(WaitUntil([&] { return FindColdStripe(ListChunkIds().front()) != nullptr; }));
  });
}

TEST_P(SlowCopyTest, RepairLeavesTheServer) {
  ExpectBoundedDelay([&] {
    StartCluster(kChunkMib);
    RepairAfterLoss({ListHolders(ListChunkIds().front()).front()});
  });
}

TEST_P(SlowCopyTest, RebuildLeavesTheServer) {
  UseColdCluster();
  ExpectBoundedDelay([&] {
    StartColdConversion();
    ASSERT_TRUE(WaitForConversion());
    RepairAfterLoss(ListMemberServers(1));
  });
}

std::string GetTestName(const ::testing::TestParamInfo<SlowDestinationTest::ParamType>& info) {
  return absl::StrCat(GetFaultName(std::get<0>(info.param)), std::get<1>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Faults, SlowChainTest,
                         ::testing::Combine(::testing::ValuesIn(kSlowServerFaults),
                                            ::testing::Range<size_t>(0, kReplicaCount)),
                         GetTestName);
INSTANTIATE_TEST_SUITE_P(Faults, SlowCopyTest,
                         ::testing::Combine(::testing::ValuesIn(kSlowServerFaults),
                                            ::testing::Values<size_t>(0)),
                         GetTestName);

}  // namespace
}  // namespace rackfs
