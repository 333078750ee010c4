#include "client/testing.h"

namespace rackfs {
namespace {

using RecordAppenderTest = ClientCoreTest;

TEST_F(RecordAppenderTest, EachRecordIsAtItsOffsetOnceDespiteARackFailure) {
  WriteRandomFile("/records", 0);
  const ClientNode other_client = cluster_.StartClient("other");
  std::vector<std::pair<Buffer, Promise<absl::StatusOr<uint64_t>>>> records;
  for (int index = 0; index < 1000; ++index) {
    const ClientNode& client = index % 2 == 0 ? client_ : other_client;
    const Buffer record = GenerateData(index == 300 ? 9 * kMiB : 1 + index * 7);
    records.emplace_back(record, StartTask(client.process->GetRuntime(),
                                           client.core->AppendRecord("/records", record)));
    world_.RunFor(200us);
    if (index != 500) continue;
    for (ServerNode* node : cluster_.GetNodesInRack(cluster_.FindLeader()->host->GetRack())) {
      node->host->CutPower();
    }
  }

  ASSERT_TRUE(world_.RunUntil(
      [&] {
        return std::ranges::all_of(records, [](auto& entry) { return entry.second.IsSet(); });
      },
      10s));
  ASSERT_OK_AND_ASSIGN(const Buffer content, RunTask(core_.ReadFile("/records")));
  uint64_t total_bytes = 0;
  for (const auto& [record, result] : records) {
    ASSERT_OK_AND_ASSIGN(const uint64_t offset, WaitForResult(result));
    ASSERT_TRUE(content.GetView().substr(offset, record.size()) == record.GetView());
    total_bytes += record.size();
  }
  EXPECT_EQ(content.size(), total_bytes);
}

TEST_F(RecordAppenderTest, ConcurrentRecordsShareExtents) {
  WriteRandomFile("/records", 0);
  std::vector<Promise<absl::StatusOr<uint64_t>>> offsets;
  offsets.reserve(500);
  for (int index = 0; index < 500; ++index) {
    offsets.push_back(StartInBackground(core_.AppendRecord("/records", GenerateData(100))));
  }
  for (const auto& offset : offsets) ASSERT_OK(WaitForResult(offset));

  EXPECT_LT(LocateExtents("/records").size(), 4);
}

TEST_F(RecordAppenderTest, RecordDoesNotWaitForSlowBatches) {
  WriteRandomFile("/records", 0);
  for (ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) node.disks.front()->GetConditions().sync_latency = 400ms;
  }
  std::vector<Promise<absl::StatusOr<uint64_t>>> offsets;
  for (int index = 0; index < 6; ++index) {
    offsets.push_back(StartInBackground(core_.AppendRecord("/records", GenerateData(100))));
    world_.RunFor(25ms);
  }
  for (const auto& offset : offsets) ASSERT_OK(WaitForResult(offset));

  EXPECT_EQ(LocateExtents("/records").size(), 6);
}

TEST_F(RecordAppenderTest, QuotaRefusesOnlyRecordsThatExceedIt) {
  ASSERT_OK(RunTask(core_.CreateTeam("team")));
  ASSERT_OK(RunTask(core_.SetQuota("team", {.max_bytes = 3750})));
  WriteRandomFile("/team/records", 0);
  std::vector<std::pair<Buffer, Promise<absl::StatusOr<uint64_t>>>> appends;
  for (int index = 0; index < 41; ++index) {
    const Buffer record = GenerateData(index == 20 ? 4000 : 100);
    appends.emplace_back(record, StartInBackground(core_.AppendRecord("/team/records", record)));
  }

  std::map<uint64_t, Buffer> records_by_offset;
  for (const auto& [record, result] : appends) {
    const absl::StatusOr<uint64_t> offset = WaitForResult(result);
    if (offset.ok()) {
      records_by_offset.emplace(*offset, record);
    } else {
      EXPECT_EQ(GetReason(offset.status()), ErrorReason::kQuotaExceeded);
    }
  }

  ASSERT_EQ(records_by_offset.size(), 37);
  const Buffer content = RunTask(core_.ReadFile("/team/records")).value();
  ASSERT_EQ(content.size(), 3700);
  for (const auto& [offset, record] : records_by_offset) {
    EXPECT_TRUE(content.GetView().substr(offset, record.size()) == record.GetView());
  }
}

TEST_F(RecordAppenderTest, RefusesEmptyRecordAndMissingFile) {
  EXPECT_TRUE(absl::IsInvalidArgument(RunTask(core_.AppendRecord("/records", {})).status()));
  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.AppendRecord("/records", GenerateData(1))).status()));
}

// The parameter is the number of chunkservers in a rack.
class SilentRackTest : public ClientCoreTest, public ::testing::WithParamInterface<size_t> {
 protected:
  SilentRackTest() : ClientCoreTest({.chunkservers_per_rack = GetParam()}) {}
};

// Appends a record at random times until `end_time`, and returns the longest latency.
Task<Duration> MeasureLongestAppend(ClientCore& client, Buffer record, Duration mean_interval,
                                    TimePoint end_time) {
  Runtime& runtime = client.GetRuntime();
  Duration longest_latency{};
  while (runtime.GetTime() < end_time) {
    const TimePoint start_time = runtime.GetTime();
    const absl::StatusOr<uint64_t> offset = co_await client.AppendRecord("/records", record);
    EXPECT_OK(offset);
    longest_latency = std::max(longest_latency, runtime.GetTime() - start_time);
    co_await runtime.Sleep(runtime.AddJitter(mean_interval));
  }
  co_return longest_latency;
}

TEST_P(SilentRackTest, RecordWaitsForOnlyOneDetection) {
  WriteRandomFile("/records", 0);
  const Buffer record = GenerateData(100 * kKiB);
  std::vector<std::pair<ClientNode, Promise<Duration>>> runs;
  for (int index = 1; index <= 40; ++index) {
    const ClientNode client = cluster_.StartClient(absl::StrFormat("other%d", index));
    runs.emplace_back(client, StartTask(client.process->GetRuntime(),
                                        MeasureLongestAppend(*client.core, record, index * 100ms,
                                                             world_.GetTime() + 12s)));
  }
  world_.RunFor(1s);
  const auto follower = std::ranges::find_if(cluster_.GetNodes(), [&](const ServerNode& node) {
    return node.is_master && &node != cluster_.FindLeader();
  });
  for (ServerNode* node : cluster_.GetNodesInRack(follower->host->GetRack()))
    node->host->CutPower();

  for (const auto& [client, latency] : runs) {
    EXPECT_LT(ToSeconds(client.RunTask(latency.TakeValue()).value()), 1.3);
  }
}

INSTANTIATE_TEST_SUITE_P(RackSizes, SilentRackTest, ::testing::Values(1, 2, 6));

}  // namespace
}  // namespace rackfs
