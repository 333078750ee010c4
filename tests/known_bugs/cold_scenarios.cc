// Each test asserts only its preconditions, and records a measurement as a property.
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class ColdScenario : public SingleCopyTest {
 protected:
  // Stores two files that each fill half of one stripe.
  void StartWithSharedStripe() {
    StartCluster(kDataCount / 2);
    ASSERT_OK(WriteFile("/data/other"));
    GetWorld().RunFor(15s);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForConversion());
    ASSERT_TRUE(WaitUntil([&] { return ListReplicas(SelectNodes()).size() == kMemberCount; }));
  }

  void RecordFreedMembers() {
    ASSERT_OK(Purge("/data/other"));
    GetWorld().RunFor(5min);
    ExpectContent();
    RecordProperty("freed_count", static_cast<int>(kMemberCount) -
                                      static_cast<int>(ListReplicas(SelectNodes()).size()));
  }
};

TEST_F(ColdScenario, PartialPurgeWithFreeSpace) {
  ASSERT_NO_FATAL_FAILURE(StartWithSharedStripe());
  RecordFreedMembers();
}

TEST_F(ColdScenario, PartialPurgeInAFullCluster) {
  ASSERT_NO_FATAL_FAILURE(StartWithSharedStripe());
  FillDisks(SelectNodes());
  ASSERT_EQ(FetchStatus().writable_racks(), 0);
  RecordFreedMembers();
}

using RebuildScenario = ParityTest;

TEST_F(RebuildScenario, RebuildOfOneBlock) {
  constexpr uint64_t kChunkMib = 4;
  UseSlowLinks();
  options_.master.chunk_bytes = kChunkMib * kMiB;
  StartCluster(12 * kChunkMib);
  ASSERT_TRUE(WaitForParity());
  ASSERT_EQ(DamageAllReplicas(ListChunkIds().front()), kReplicaCount);
  ExpectContent();
  std::map<uint64_t, TimePoint> start_times;
  Duration max_duration = 0s;
  for (int step = 0; step < 600; ++step) {
    GetWorld().RunFor(100ms);
    const TimePoint now = GetWorld().GetTime();
    for (const auto& [task_id, task] : GetState().GetRepairTasks())
      max_duration = std::max(max_duration, now - start_times.emplace(task_id, now).first->second);
  }
  ASSERT_TRUE(CheckFile(/*verify_data=*/true).problems.empty());
  const double copy_seconds = kChunkMib * kMiB / (0.25 * options_.bandwidth.host_bandwidth);
  RecordProperty("copy_time_ratio", absl::StrCat(ToSeconds(max_duration) / copy_seconds));
}

}  // namespace
}  // namespace rackfs
