#include "client/testing.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class FileInspectionTest : public ClientCoreTest {
 protected:
  const Buffer data_ = WriteRandomFile("/file", 3 * kMiB);
};

TEST_F(FileInspectionTest, ChecksumCoversWholeExtentsSplitExtentsAndHolesWithoutTheData) {
  ASSERT_OK(RunTask(core_.WriteAt("/file", kMiB + 12345, GenerateData(1000))));
  ASSERT_OK(RunTask(core_.WriteAt("/file", 5 * kMiB, GenerateData(1000))));
  ASSERT_OK_AND_ASSIGN(const Buffer content, RunTask(core_.ReadFile("/file")));
  const uint64_t received_bytes = GetClientInterface().ingress.transferred_bytes;

  EXPECT_EQ(RunTask(core_.ComputeChecksum("/file"))->crc32c, ComputeCrc32c(content.GetView()));
  EXPECT_EQ(RunTask(core_.ComputeChecksum("/file", {7, 4 * kMiB}))->crc32c,
            ComputeCrc32c(content.GetView().substr(7, 4 * kMiB)));
  EXPECT_LT(GetClientInterface().ingress.transferred_bytes - received_bytes, 32 * kKiB);
}

TEST_F(FileInspectionTest, VerificationSkipsALongHoleAndChecksTheDataAfterIt) {
  constexpr uint64_t kDataOffset = uint64_t{1} << 44;
  const Buffer tail = GenerateData(kBlockBytes);
  ASSERT_OK(RunTask(core_.WriteAt("/file", kDataOffset, tail)));
  ASSERT_OK(RunTask(core_.Concatenate({{"/file", {0, kDataOffset}}, {"/file", {0, kBlockBytes}}},
                                      {.path = "/sparse"})));
  for (const size_t index : {0, 1, 2}) DamageByte("/file", data_, 5, index);
  const uint64_t received_bytes = GetClientInterface().ingress.transferred_bytes;

  ASSERT_OK_AND_ASSIGN(const FileCheck check,
                       RunTask(core_.CheckFile("/sparse", {.verify_data = true})));

  EXPECT_THAT(check.lost_ranges,
              ElementsAre(FileRange{0, kBlockBytes}, FileRange{kDataOffset, kBlockBytes}));
  EXPECT_LT(GetClientInterface().ingress.transferred_bytes - received_bytes, 32 * kKiB);
}

TEST_F(FileInspectionTest, VerificationNamesDamagedAndLostRanges) {
  EXPECT_THAT(RunTask(core_.CheckFile("/file", {.verify_data = true}))->problems, IsEmpty());
  const ReplicaInfo replica = LocateExtents("/file").at(1).replicas.at(0);
  DamageByte("/file", data_, kMiB + kBlockBytes + 5, 0);
  for (const size_t index : {0, 1, 2}) DamageByte("/file", data_, 2 * kMiB + 5, index);

  ASSERT_OK_AND_ASSIGN(const FileCheck check,
                       RunTask(core_.CheckFile("/file", {.verify_data = true})));

  ASSERT_EQ(check.problems.size(), 4);
  EXPECT_EQ(check.problems[0].replica.disk_id, replica.disk_id);
  EXPECT_THAT(check.under_replicated_ranges,
              ElementsAre(FileRange{kMiB + kBlockBytes, kBlockBytes}));
  EXPECT_THAT(check.lost_ranges, ElementsAre(FileRange{2 * kMiB, kBlockBytes}));
}

Task<> OverwriteUntilStopped(ClientCore& client, const bool& is_stopped) {
  while (!is_stopped) EXPECT_OK(co_await client.WriteAt("/long", 0, Buffer::CopyFrom("new")));
}

TEST_F(FileInspectionTest, VerificationReachesTheEndOfAFileThatIsBeingOverwritten) {
  std::vector<ConcatenationSource> sources(200, {"/file", {0, 1000}});
  sources.push_back({"/file", {2 * kMiB, kBlockBytes}});
  ASSERT_OK(RunTask(core_.Concatenate(sources, {.path = "/long"})));
  for (const size_t index : {0, 1, 2}) DamageByte("/file", data_, 2 * kMiB + 5, index);
  bool is_stopped = false;
  client_.process->GetRuntime().Spawn(OverwriteUntilStopped(core_, is_stopped));

  const auto check = RunTask(core_.CheckFile("/long", {.verify_data = true}));
  is_stopped = true;
  world_.RunFor(1s);

  ASSERT_OK(check);
  EXPECT_THAT(check->lost_ranges, ElementsAre(FileRange{200'000, kBlockBytes}));
}

TEST_F(FileInspectionTest, VerificationBlamesNoReplicaForAPartitionOfTheClient) {
  for (const ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) world_.GetNetwork().Partition({"client"}, {node.host->GetName()});
  }
  EXPECT_TRUE(IsRetryable(RunTask(core_.CheckFile("/file", {.verify_data = true})).status()));

  const auto result = StartInBackground(core_.CheckFile("/file", {.verify_data = true}));
  world_.RunFor(20s);
  world_.GetNetwork().HealPartitions();

  ASSERT_OK_AND_ASSIGN(const FileCheck check, WaitForResult(result));
  EXPECT_THAT(check.problems, IsEmpty());
}

TEST_F(FileInspectionTest, VerificationReportsOneServerThatOnlyTheClientCannotReach) {
  const ReplicaInfo replica = LocateExtents("/file").at(0).replicas.at(0);
  world_.GetNetwork().Partition({"client"}, {replica.server_name});

  ASSERT_OK_AND_ASSIGN(const FileCheck check,
                       RunTask(core_.CheckFile("/file", {.verify_data = true})));

  EXPECT_EQ(check.problems.at(0).replica.server_name, replica.server_name);
  EXPECT_THAT(check.lost_ranges, IsEmpty());
}

TEST_F(FileInspectionTest, VerificationsThatOverloadTheDisksFindNoProblem) {
  const std::vector<ConcatenationSource> sources(16, {"/file", {0, kMiB}});
  ASSERT_OK(RunTask(core_.Concatenate(sources, {.path = "/long"})));
  for (const ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) node.disks.front()->GetConditions().bytes_per_second = 3'000'000;
  }
  std::vector<Promise<absl::StatusOr<FileCheck>>> results;
  results.reserve(16);
  while (results.size() < 16) {
    results.push_back(StartInBackground(core_.CheckFile("/long", {.verify_data = true})));
  }
  for (const auto& result : results) {
    ASSERT_OK_AND_ASSIGN(const FileCheck check, WaitForResult(result));
    EXPECT_THAT(check.problems, IsEmpty());
  }
}

TEST_F(FileInspectionTest, CheckReportsReplicasOnASilentServer) {
  const ReplicaInfo replica = LocateExtents("/file").at(0).replicas.at(0);
  world_.GetHost(replica.server_name).CutPower();
  world_.RunFor(5s);

  ASSERT_OK_AND_ASSIGN(const FileCheck check, RunTask(core_.CheckFile("/file")));

  EXPECT_EQ(check.problems.at(0).replica.server_name, replica.server_name);
  EXPECT_EQ(check.under_replicated_ranges.at(0).offset, 0);
  EXPECT_THAT(check.lost_ranges, IsEmpty());
}

TEST_F(FileInspectionTest, CheckReportsReplicasOnADiskWhoseInventoryIsUnknown) {
  const ReplicaInfo replica = LocateExtents("/file").at(0).replicas.at(0);
  const ServerNode& leader = *cluster_.FindLeader();
  const ServerTable& servers = leader.master->GetState()->GetClusterState().GetServers();
  world_.GetHost(replica.server_name).KillProcesses();
  cluster_.StartNode(cluster_.GetNode(replica.server_name));
  ASSERT_TRUE(world_.RunUntil(
      [&] { return !servers.GetDisk(*servers.FindDisk(replica.disk_id)).is_reconciled; }, 10s));
  world_.GetNetwork().PartitionOneWay(leader.GetName(), replica.server_name);

  ASSERT_OK_AND_ASSIGN(const FileCheck check, RunTask(core_.CheckFile("/file")));

  EXPECT_EQ(check.problems.at(0).replica.server_name, replica.server_name);
}

TEST_F(FileInspectionTest, SuspectReplicasAreAskedBeforeARangeCountsAsLost) {
  const ServerNode* leader = cluster_.FindLeader();
  for (const ServerNode& master : cluster_.GetNodes()) {
    for (const ServerNode& server : cluster_.GetNodes()) {
      if (!master.is_master || &master == leader || server.is_master) continue;
      world_.GetNetwork().Partition({master.GetName()}, {server.GetName()});
    }
  }
  world_.RunFor(10s);
  ASSERT_EQ(LocateExtents("/file").at(0).replicas.at(0).state, "suspect");

  for (const bool verify_data : {false, true}) {
    ASSERT_OK_AND_ASSIGN(const FileCheck check,
                         RunTask(core_.CheckFile("/file", {.verify_data = verify_data})));
    EXPECT_THAT(check.lost_ranges, IsEmpty());
    EXPECT_THAT(check.under_replicated_ranges, ElementsAre(FileRange{0, data_.size()}));
  }

  for (const size_t index : {0, 1, 2}) DamageByte("/file", data_, 5, index);
  EXPECT_THAT(RunTask(core_.CheckFile("/file", {.verify_data = true}))->lost_ranges,
              ElementsAre(FileRange{0, kBlockBytes}));
}

}  // namespace
}  // namespace rackfs
