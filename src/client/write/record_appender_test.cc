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

TEST_F(RecordAppenderTest, RefusesEmptyRecordAndMissingFile) {
  EXPECT_TRUE(absl::IsInvalidArgument(RunTask(core_.AppendRecord("/records", {})).status()));
  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.AppendRecord("/records", GenerateData(1))).status()));
}

class LargeRackTest : public ClientCoreTest {
 protected:
  LargeRackTest() : ClientCoreTest({.rack_count = 4, .chunkservers_per_rack = 6}) {}
};

TEST_F(LargeRackTest, RecordWaitsOnlyOnceForASilentRack) {
  WriteRandomFile("/records", 0);
  const Buffer record = GenerateData(100 * kKiB);
  std::vector<ClientNode> clients;
  for (int index = 0; index < 40; ++index) {
    const ClientNode& client =
        clients.emplace_back(cluster_.StartClient(absl::StrFormat("other%d", index)));
    ASSERT_OK(client.RunTask(client.core->AppendRecord("/records", record)));
  }
  FailChunkservers(LocateExtents("/records").at(0).replicas.at(0).rack, &SimulatedHost::CutPower);

  std::vector<Promise<absl::StatusOr<uint64_t>>> offsets;
  offsets.reserve(clients.size());
  for (const ClientNode& client : clients) {
    offsets.push_back(
        StartTask(client.process->GetRuntime(), client.core->AppendRecord("/records", record)));
  }
  world_.RunFor(1300ms);

  for (size_t index = 0; index < clients.size(); ++index) {
    ASSERT_TRUE(offsets[index].IsSet());
    EXPECT_OK(clients[index].RunTask(offsets[index].TakeValue()).value());
  }
}

}  // namespace
}  // namespace rackfs
