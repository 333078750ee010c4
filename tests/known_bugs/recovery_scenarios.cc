// Each test asserts only its preconditions, and records a measurement as a property.
#include <algorithm>
#include <cstdlib>

#include "protocol/master_methods.h"
#include "simulation/repair/cold_fixture.h"

namespace rackfs {
namespace {

using RecoveryScenario = ControlTest;

TEST_F(RecoveryScenario, StartWithAWrongClockAndAnAbsentMaster) {
  options_.master_count = 4;
  StartCluster(1);
  Nodes masters = SelectNodes("master");
  CutPower(masters);
  masters.front()->host->ShiftWallClock(-24h);
  masters.pop_back();
  StartNodes(masters);
  GetWorld().RunFor(5s);
  ASSERT_OK(WriteFile("/later"));
  const FileInfo file = client_.RunTask(client_.core->GetFileInfo("/later")).value();
  const int64_t error_ms =
      file.modification_time_unix_ns / 1'000'000 - masters.back()->host->GetUnixTimeMs();
  RecordProperty("error_seconds", absl::StrCat(std::abs(error_ms) / 1000));
}

TEST_F(RecoveryScenario, RepairOfThreeRacksInAClusterThatIsThreeQuartersFull) {
  options_.rack_count = 10;
  options_.chunkservers_per_rack = 1;
  options_.master.enable_parity = false;
  options_.master.control.mass_silence_hold = 1min;
  StartCluster(160);
  uint64_t used_bytes = 0;
  for (const ServerNode* node : SelectNodes()) used_bytes += node->disks.front()->GetUsedBytes();
  for (const ServerNode* node : SelectNodes()) {
    node->disks.front()->GetConditions().capacity_bytes = used_bytes / options_.rack_count * 4 / 3;
  }
  GetWorld().RunFor(1min);
  ASSERT_GE(FetchStatus().writable_racks(), kReplicaCount);
  for (const char* name : {"chunkserver7-", "chunkserver8-", "chunkserver9-"})
    CutPower(SelectNodes(name));
  GetWorld().RunFor(3min);
  RecordProperty("writable_rack_count", absl::StrCat(FetchStatus().writable_racks()));
}

// Raises `max_wait` to the time until the answer, which may be a refusal. Reference parameters must
// outlive the call.
Task<> OpenSession(Runtime& runtime, RpcClient& rpc_client, Address address, Duration& max_wait) {
  proto::MutationRequest request;
  request.mutable_open_session();
  const TimePoint start_time = runtime.GetTime();
  (co_await rpc_client.Call(kMutateMethod, address, request, {.deadline = start_time + 60s}))
      .IgnoreError();
  max_wait = std::max(max_wait, runtime.GetTime() - start_time);
}

// The simulation has no CPU time, so the disks of the masters limit their capacity instead.
TEST_F(RecoveryScenario, ManyClientsAboveTheCapacityOfTheMasters) {
  options_.use_encryption = false;
  StartCluster(1);
  for (const ServerNode* master : SelectNodes("master"))
    master->disks.front()->GetConditions().bytes_per_second = 100'000;
  const Address address = SimulatedCluster::GetAddress(*cluster_->FindLeader());
  Runtime& runtime = client_.process->GetRuntime();
  Duration max_wait{};
  for (int count = 0; count < 8192; ++count) {
    auto& rpc_client =
        client_.process->CreateComponent<RpcClient>(runtime, cluster_->GetServerClientOptions());
    runtime.Spawn(OpenSession(runtime, rpc_client, address, max_wait));
    GetWorld().RunFor(250us);
  }
  GetWorld().RunFor(61s);
  RecordProperty("max_wait_seconds", absl::StrCat(ToSeconds(max_wait)));
}

TEST_F(RecoveryScenario, ScrubOfTinyRecords) {
  options_ = {.rack_count = 3, .chunkservers_per_rack = 1};
  options_.bandwidth.disk_bandwidth = 4'000'000;
  options_.master.control.scrub_period = 2min;
  StartCluster(0);
  for (int count = 0; count < 3000; ++count) {
    ASSERT_OK(
        client_.RunTask(client_.core->AppendRecord("/data/file", Buffer::AllocateZeroed(100))));
  }
  const DiskCounters& counters = SelectNodes().front()->disks.front()->GetCounters();
  uint64_t peak_bytes = 0;
  for (int second = 0; second < 300; ++second) {
    const uint64_t initial_bytes = counters.read_bytes;
    GetWorld().RunFor(1s);
    peak_bytes = std::max(peak_bytes, counters.read_bytes - initial_bytes);
  }
  RecordProperty("peak_percent",
                 absl::StrCat(100 * peak_bytes / options_.bandwidth.disk_bandwidth));
}

using ColdFailoverScenario = ColdTest;

TEST_F(ColdFailoverScenario, FailoverDuringColdEncoding) {
  UseSlowLinks();
  StartCluster(12);
  ASSERT_TRUE(WaitForParity());
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForPendingStripe());
  const StripeId pending_id = *GetState().GetStripes().GetPendingStripeIds().begin();
  CutPower({cluster_->FindLeader()});
  GetWorld().RunFor(10s);
  const ChunkId chunk_id = ListChunkIds().front();
  ASSERT_TRUE(WaitUntil([&] { return FindColdStripe(chunk_id) != nullptr; }));
  RecordProperty("is_continued", FindColdStripe(chunk_id)->stripe_id == pending_id);
}

}  // namespace
}  // namespace rackfs
