// One team sends random, valid requests that multiply metadata, to masters with little memory.
#include "common/heap_usage.h"
#include "simulation/harness/control_fixture.h"

namespace rackfs {
namespace {

constexpr int kMasterCount = 3;
constexpr int64_t kMasterMemoryBytes = 32 * kMiB;
// The default budget for that memory.
constexpr int64_t kBudgetBytes = kMasterMemoryBytes / 2;
// A team with any headroom gets one more request, of which a concatenation is the largest.
constexpr int64_t kMaxOvershootBytes = 4 * kMiB;

class HostileTeamTest : public ControlTest, public ::testing::WithParamInterface<uint64_t> {
 protected:
  HostileTeamTest() {
    options_.master_count = kMasterCount;
    options_.master.metadata_budget_bytes = kBudgetBytes;
    cluster_.emplace(GetParam(), options_);
    log_.emplace(GetWorld().GetEvents(), spdlog::level::critical);
    client_ = cluster_->StartClient("administrator");
  }

  ClientNode StartTeam(const std::string& name) {
    const AccessKey key = client_.RunTask(client_.core->CreateTeam(name)).value();
    return cluster_->StartClient(name, 10s, {key.access_key, key.secret_key});
  }

  uint64_t DrawBelow(uint64_t bound) { return client_.process->GetRuntime().GetRandomBelow(bound); }
  std::string ChooseDirectory() { return absl::StrFormat("/hostile/%d", DrawBelow(3)); }
  std::string ChooseFile() {
    const std::string directory = ChooseDirectory();
    return absl::StrFormat("%s/file%d", directory, DrawBelow(2));
  }

  Task<absl::Status> SendHostileRequest(ClientCore& client) {
    const std::string directory = ChooseDirectory();
    const std::string file = ChooseFile();
    std::string new_path = absl::StrFormat("%s/%0200d", ChooseDirectory(), ++request_count_);
    switch (DrawBelow(10)) {
      case 0:
      case 1:
        co_return (co_await client.CreateSnapshot(directory, new_path)).status();
      case 2: {
        const std::string source = DrawBelow(2) == 0 ? "/hostile/byte" : ChooseFile();
        const std::vector<ConcatenationSource> sources(1 + DrawBelow(2000), {.file = source});
        co_return (co_await client.Concatenate(
                       sources, {.path = file, .overwrite = true, .create_parents = true}))
            .status();
      }
      case 3:
        for (uint64_t depth = DrawBelow(100); depth > 0; --depth) new_path += "/d";
        co_return (co_await client.CreateDirectory(new_path, {.create_parents = true})).status();
      case 4:
        co_return (
            co_await client.UpdateFile(file, {.set_attributes = {{"key", std::string(8000, 'v')}}}))
            .status();
      case 5:
        co_return (co_await client.CreateStagingFile(
                       {.target = {.path = new_path}, .key = new_path + std::string(7000, 'k')}))
            .status();
      case 6:
        co_return (co_await client.WriteAt(file, DrawBelow(100'000), Buffer::CopyFrom("y")))
            .status();
      case 7:
        co_return co_await client.Rename(directory, ChooseDirectory());
      case 8:
        co_return (co_await client.Undelete(directory)).status();
      default: {
        const bool purge = DrawBelow(16) == 0;
        co_return co_await client.Remove(DrawBelow(4) == 0 ? directory : file,
                                         {.recursive = true, .purge = purge});
      }
    }
  }

  Task<> RepeatHostileRequests(ClientNode client) {
    while (true) {
      const absl::Status status = co_await SendHostileRequest(*client.core);
      if (GetReason(status) == ErrorReason::kQuotaExceeded) ++refusal_count_;
      co_await client.process->GetRuntime().Sleep(100ms);
    }
  }

  void SampleMemory() {
    for (const ServerNode* node : cluster_->GetRunningMasters()) {
      peak_bytes_ =
          std::max(peak_bytes_, node->master->GetState()->GetMemoryBudget({}).GetClusterBytes());
    }
    peak_heap_bytes_ = std::max(peak_heap_bytes_, GetAllocatedBytes() - initial_heap_bytes_);
    GetWorld().GetEvents().ScheduleAfter(1ms, [this] { SampleMemory(); });
  }

  void ExpectService(const ClientNode& client, Duration duration, Duration max_latency) {
    for (const TimePoint end_time = GetWorld().GetTime() + duration;
         GetWorld().GetTime() < end_time;) {
      const TimePoint start_time = GetWorld().GetTime();
      const std::string path = absl::StrFormat("/other/%d", ++request_count_);
      ASSERT_OK(client.RunTask(client.core->WriteFile(
          {.path = path + "/file", .create_parents = true}, Buffer::CopyFrom(path))));
      ASSERT_OK(client.RunTask(client.core->CreateSnapshot(path, path + "-copy")));
      ASSERT_OK_AND_ASSIGN(const Buffer content,
                           client.RunTask(client.core->ReadFile(path + "-copy/file")));
      ASSERT_EQ(content.GetView(), path);
      ASSERT_LE(GetWorld().GetTime() - start_time, max_latency);
      ASSERT_LE(peak_bytes_, kBudgetBytes / 2 + kMaxOvershootBytes);
      ASSERT_LE(peak_heap_bytes_, kMasterCount * kMasterMemoryBytes);
      GetWorld().RunFor(200ms);
    }
  }

  uint64_t request_count_ = 0;
  uint64_t refusal_count_ = 0;
  int64_t peak_bytes_ = 0;
  // The heap of the whole simulation, which also holds the chunkservers, clients and disks.
  const int64_t initial_heap_bytes_ = GetAllocatedBytes();
  int64_t peak_heap_bytes_ = 0;
};

TEST_P(HostileTeamTest, StaysWithinItsBudgetAndLeavesAnotherTeamServed) {
  const ClientNode hostile = StartTeam("hostile");
  const ClientNode other = StartTeam("other");
  ASSERT_OK(
      hostile.RunTask(hostile.core->WriteFile({.path = "/hostile/byte"}, Buffer::CopyFrom("x"))));
  for (int count = 0; count < 32; ++count)
    hostile.process->GetRuntime().Spawn(RepeatHostileRequests(hostile));
  SampleMemory();
  ASSERT_NO_FATAL_FAILURE(ExpectService(other, 3s, 1s));

  const Nodes leader = {cluster_->FindLeader()};
  CutPower(leader);
  StartNodes(leader);
  ASSERT_NO_FATAL_FAILURE(ExpectService(other, 5s, 15s));
  EXPECT_GT(refusal_count_, 0U);
  EXPECT_GT(peak_bytes_, kBudgetBytes / 4);
  EXPECT_GT(peak_heap_bytes_, peak_bytes_);

  // Unlike the charges, the size of the serialized state does not come from the code under test.
  const auto reader = cluster_->FindLeader()->master->GetState()->CreateSnapshotReader();
  int64_t state_bytes = 0;
  while (const auto record = reader->ReadRecord()) state_bytes += std::ssize(*record);
  EXPECT_LE(state_bytes, peak_bytes_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HostileTeamTest, ::testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace rackfs
