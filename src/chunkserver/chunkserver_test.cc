#include "chunkserver/testing.h"
#include "proto/chunkserver_storage.pb.h"
#include "runtime/file_utilities.h"

namespace rackfs {
namespace {

using ::testing::Each;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

using StartTest = ChunkserverTest;
using HeartbeatTest = ChunkserverTest;

TEST_F(StartTest, DirectoryWithoutIdentityIsNotFormattedUnlessRequested) {
  TestNode& node = DefineNode();
  node.options.format_empty_disks = false;
  EXPECT_THAT(StartNode(node).ToString(), HasSubstr("mount may be missing"));
  EXPECT_THAT(node.disk->ListFiles(), IsEmpty());
}

TEST_F(StartTest, MissingMountOmitsOnlyThatDisk) {
  const SimulatedDisk& empty_disk = first_.host->AddDisk("/unmounted");
  first_.options.disk_directories = {"/unmounted", "/absent", "/data"};
  first_.options.format_empty_disks = false;
  const DiskId disk_id = first_.disk_id;
  RestartNode(first_);
  EXPECT_EQ(first_.disk_id, disk_id);
  EXPECT_EQ(GetRegistration(first_).disks_size(), 1);
  EXPECT_THAT(empty_disk.ListFiles(), IsEmpty());
}

TEST_F(StartTest, FormatThatFailsAtStartUpIsRepeated) {
  SimulatedDisk& new_disk = first_.host->AddDisk("/new");
  new_disk.GetConditions().is_read_only = true;
  first_.options.disk_directories.emplace_back("/new");
  RestartNode(first_);
  EXPECT_EQ(GetRegistration(first_).disks_size(), 1);

  new_disk.GetConditions().is_read_only = false;
  world_.RunFor(2 * first_.options.settings.stall_timeout);

  EXPECT_EQ(GetRegistration(first_).disks_size(), 2);
}

TEST_F(StartTest, EmptiedDiskGetsANewId) {
  const DiskId disk_id = first_.disk_id;
  first_.process->Kill();
  first_.disk->Wipe();
  RestartNode(first_);
  EXPECT_NE(first_.disk_id, disk_id);
}

TEST_F(StartTest, RefusesLockedAndForeignDisks) {
  first_.options.address = "server0:7001";
  EXPECT_TRUE(absl::IsFailedPrecondition(StartNode(first_)));

  second_.process->Kill();
  second_.options.cluster_id = "other";
  EXPECT_THAT(StartNode(second_).ToString(), HasSubstr("another cluster"));
}

TEST_F(StartTest, CopyOfAnotherDiskOfTheServerGetsANewIdAndKeepsItsReplicas) {
  WriteSealedChunk({&third_}, 1000);
  const DiskId disk_id = third_.disk_id;
  third_.process->Kill();
  third_.host->AddDisk("/clone").RestoreImage(third_.disk->SaveImage());
  third_.options.disk_directories.emplace_back("/clone");
  RestartNode(third_);
  const auto disks = GetRegistration(third_).disks();
  ASSERT_EQ(disks.size(), 2);
  EXPECT_EQ(disks[0].disk_id(), disk_id);
  EXPECT_NE(disks[1].disk_id(), disk_id);
  EXPECT_EQ(disks[1].digest(), disks[0].digest());
}

TEST_F(StartTest, RefusesUnknownFormatVersion) {
  first_.process->Kill();
  SimulatedProcess& tool = first_.host->StartProcess();
  proto::DiskIdentity identity;
  identity.set_format_version(2);
  ASSERT_OK(world_.RunTask(tool, WriteChecksummedFile(**tool.GetRuntime().OpenDisk("/data"),
                                                      "identity", identity.SerializeAsString())));
  EXPECT_THAT(StartNode(first_).ToString(), HasSubstr("actual_version=2"));
}

TEST_F(StartTest, CorrectsAFlippedBitInAnyByteOfTheIdentity) {
  const std::string identity = first_.disk->ReadFile("identity").value();
  for (size_t offset = 0; offset < identity.size(); ++offset) {
    first_.process->Kill();
    ASSERT_OK(first_.disk->FlipBit("identity", offset));
    RestartNode(first_);
    ASSERT_EQ(first_.disk->ReadFile("identity").value(), identity);
  }
}

TEST_F(StartTest, ReplacesADestroyedIdentityOnlyIfTheFenceNamesTheHistory) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 1000);
  first_.process->Kill();
  ASSERT_OK(first_.disk->TruncateFile("identity", 0));
  RestartNode(first_);
  EXPECT_TRUE(HasContent(first_, chunk));

  first_.process->Kill();
  ASSERT_OK(first_.disk->TruncateFile("identity", 0));
  ASSERT_OK(first_.disk->RemoveFile("fence"));
  EXPECT_TRUE(absl::IsDataLoss(StartNode(first_)));
}

TEST_F(HeartbeatTest, CarriesDiskHealthAndTraffic) {
  const TestChunk chunk = WriteSealedChunk(chain_, 1000);
  ASSERT_TRUE(HasContent(first_, chunk.GetPrefix(300)));
  const proto::Heartbeat& heartbeat = AwaitHeartbeat(first_);
  EXPECT_EQ(heartbeat.boot_id(), GetRegistration(first_).boot_id());
  EXPECT_EQ(heartbeat.client_write_bytes(), 1000);
  EXPECT_EQ(heartbeat.client_read_bytes(), 300);
  ASSERT_EQ(heartbeat.disks_size(), 1);
  EXPECT_EQ(heartbeat.disks(0).disk_id(), first_.disk_id);
  EXPECT_TRUE(heartbeat.disks(0).accepts_writes());
  EXPECT_FALSE(heartbeat.is_stalled());
}

TEST_F(HeartbeatTest, TransferBandwidthIncludesOneSeekForEachTransfer) {
  first_.disk->GetConditions() = {.bytes_per_second = 150'000'000, .seek_time = 8ms};
  ASSERT_TRUE(HasContent(first_, WriteSealedChunk({&first_}, 1000)));
  const proto::DiskHealth& health = AwaitHeartbeat(first_).disks(0);
  EXPECT_EQ(health.bandwidth(), 150'000'000);
  EXPECT_NEAR(health.transfer_bandwidth(), 131e6, 1e6);
}

TEST_F(HeartbeatTest, ReportsAStalledMainLoop) {
  first_.process->GetRuntime().SetPaused(true);
  world_.RunFor(5s);
  EXPECT_TRUE(AwaitHeartbeat(first_).is_stalled());
  first_.process->GetRuntime().SetPaused(false);
  EXPECT_FALSE(AwaitHeartbeat(first_).is_stalled());
}

TEST_F(HeartbeatTest, FollowsNewMasters) {
  SimulatedProcess& process = world_.StartProcess("new-master");
  DatagramSocket& socket = process.AdoptComponent(
      process.GetRuntime().GetNetwork().OpenDatagramSocket("new-master:7000").value());
  heartbeat_reply_.add_master_addresses("new-master:7000");
  const Datagram datagram = world_.RunTask(process, socket.Receive(), 1s);
  EXPECT_TRUE(keys_.Verify(SignaturePurpose::kHeartbeat, datagram.bytes).has_value());
}

TEST_F(HeartbeatTest, KeepsALearnedAddressThatTheOnlyRunningMasterLacks) {
  heartbeat_reply_.set_master_name("current");
  heartbeat_reply_.add_master_addresses("new-master:7000");
  world_.RunFor(1s);
  heartbeat_reply_.set_master_name("replaced");
  heartbeat_reply_.clear_master_addresses();
  world_.RunFor(1min);

  SimulatedProcess& process = world_.StartProcess("new-master");
  DatagramSocket& socket = process.AdoptComponent(
      process.GetRuntime().GetNetwork().OpenDatagramSocket("new-master:7000").value());
  const Promise<Datagram> datagram = StartTask(process.GetRuntime(), socket.Receive());
  world_.RunFor(1s);
  EXPECT_TRUE(datagram.IsSet());
}

class DiskFaultTest : public ChunkserverTest {
 protected:
  void SetUp() override {
    SimulatedDisk& other_disk = first_.host->AddDisk("/other");
    first_.options.disk_directories.emplace_back("/other");
    RestartNode(first_);
    neighbor_ = first_;
    neighbor_.disk = &other_disk;
    neighbor_.disk_id = GetRegistration(first_).disks(1).disk_id();
  }

  void FloodWithReads(const TestNode& node, const TestChunk& chunk) {
    std::vector<Promise<absl::StatusOr<std::string>>> reads;
    while (reads.size() < 200) {
      reads.push_back(StartTask(runtime_, Read(node, chunk.id, 0, kMiB)));
      world_.RunFor(100us);
    }
    EXPECT_EQ(GetReason(Await(reads.back().TakeValue())->status()), ErrorReason::kOverloaded);
  }

  void ExpectNeighborUnaffected() {
    const TimePoint start = world_.GetTime();
    const TestChunk chunk = WriteSealedChunk({&neighbor_, &second_}, kMiB);
    EXPECT_TRUE(HasContent(neighbor_, chunk));
    EXPECT_EQ(Await(Repair(neighbor_, chunk, {&second_})), kOk);
    EXPECT_LT(world_.GetTime() - start, 200ms);
  }

  // The second disk of `first_`.
  TestNode neighbor_;
  DiskConditions& conditions_ = first_.disk->GetConditions();
};

TEST_F(DiskFaultTest, FailingDiskIsUnhealthyThenOmittedAndCanRecover) {
  conditions_.error_probability = 1;
  EXPECT_TRUE(AwaitHeartbeat(first_).disks(0).is_unhealthy());
  ExpectNeighborUnaffected();
  world_.RunFor(60s);
  EXPECT_EQ(AwaitHeartbeat(first_).disks_size(), 1);
  EXPECT_EQ(GetRegistration(first_).disks_size(), 1);
  conditions_.error_probability = 0;
  ASSERT_EQ(AwaitHeartbeat(first_).disks_size(), 2);
  EXPECT_TRUE(AwaitHeartbeat(first_).disks(0).accepts_writes());
}

TEST_F(DiskFaultTest, SlowDiskCannotTakeTheBuffersOfTheOthers) {
  const TestChunk chunk = WriteSealedChunk({&first_}, kMiB);
  conditions_.slowdown_factor = 1000;
  FloodWithReads(first_, chunk);
  ExpectNeighborUnaffected();
  world_.RunFor(5s);
  EXPECT_TRUE(AwaitHeartbeat(first_).disks(0).is_unhealthy());
  EXPECT_THAT(Await(WriteFrame({&first_}, MakeChunk(1), 0, 1)).ToString(), HasSubstr("stalled"));
}

TEST_F(DiskFaultTest, TwoStalledDisksLeaveBuffersToAThird) {
  TestNode stalled = first_;
  stalled.disk = &first_.host->AddDisk("/third");
  first_.options.disk_directories.emplace_back("/third");
  RestartNode(first_);
  stalled.disk_id = GetRegistration(first_).disks(2).disk_id();
  for (TestNode* node : {&first_, &stalled}) {
    const TestChunk chunk = WriteSealedChunk({node}, kMiB);
    node->disk->GetConditions().is_stalled = true;
    FloodWithReads(*node, chunk);
  }
  ExpectNeighborUnaffected();
}

TEST_F(DiskFaultTest, FloodOfOneDiskLeavesBuffersToAnotherTeam) {
  const TestChunk chunk = WriteSealedChunk({&first_}, kMiB);
  conditions_.slowdown_factor = 20;
  FloodWithReads(first_, chunk);
  auto& client = client_process_.CreateComponent<RpcClient>(
      runtime_, RpcClientOptions{.key = keys_.DeriveAccessKey(/*team_id=*/77, /*key_id=*/1)});
  EXPECT_OK(Await(client.Call(kReadChunkMethod, first_.options.address,
                              MakeReadRequest<proto::ReadChunkRequest>(first_, chunk.id, 0, kMiB),
                              {.deadline = runtime_.GetTime() + 10s})));
}

TEST_F(DiskFaultTest, StalledDiskDoesNotPreventStartUp) {
  conditions_.is_stalled = true;
  RestartNode(first_);
  EXPECT_EQ(first_.disk_id, neighbor_.disk_id);
  ExpectNeighborUnaffected();
}

TEST_F(DiskFaultTest, StartsWithAllDisksIfEachLoadsSlowly) {
  conditions_.is_stalled = true;
  neighbor_.disk->GetConditions().is_stalled = true;
  world_.GetEvents().ScheduleAfter(50s, [this] { neighbor_.disk->GetConditions() = {}; });
  world_.GetEvents().ScheduleAfter(55s, [this] { conditions_ = {}; });
  ASSERT_NO_FATAL_FAILURE(RestartNode(first_));
  EXPECT_EQ(GetRegistration(first_).disks_size(), 2);
}

TEST_F(DiskFaultTest, StartsWithASlowDiskBesideAStalledOrFailedOne) {
  for (const DiskConditions& fault :
       {DiskConditions{.is_stalled = true}, DiskConditions{.error_probability = 1}}) {
    conditions_ = fault;
    neighbor_.disk->GetConditions().is_stalled = true;
    world_.GetEvents().ScheduleAfter(50s, [this] { neighbor_.disk->GetConditions() = {}; });
    ASSERT_NO_FATAL_FAILURE(RestartNode(first_));
    EXPECT_EQ(first_.disk_id, neighbor_.disk_id);
  }
}

TEST_F(DiskFaultTest, StartUpFailsIfEveryDiskFails) {
  conditions_.error_probability = 1;
  neighbor_.disk->GetConditions().error_probability = 1;
  first_.process->Kill();
  EXPECT_THAT(StartNode(first_).ToString(), HasSubstr("cannot use disk"));
}

TEST_F(DiskFaultTest, DiskThatWasStalledOrFailingAtStartUpIsAddedAfterRecovery) {
  for (const DiskConditions& fault :
       {DiskConditions{.is_stalled = true}, DiskConditions{.error_probability = 1}}) {
    conditions_ = fault;
    RestartNode(first_);
    world_.RunFor(1min);
    EXPECT_EQ(GetRegistration(first_).disks_size(), 1);
    conditions_ = {};
    world_.RunFor(10s);
    EXPECT_EQ(GetRegistration(first_).disks_size(), 2);
  }
}

TEST_F(DiskFaultTest, DiskThatFailsDuringStartUpIsNeverReportedAsFull) {
  for (uint64_t operation_count = 1; operation_count <= 30; ++operation_count) {
    conditions_ = {};
    first_.disk->SetTrigger(operation_count, [this] { conditions_.error_probability = 1; });
    RestartNode(first_);
    world_.RunFor(10ms);
    for (const proto::DiskHealth& disk : heartbeats_[first_.options.name].disks()) {
      EXPECT_TRUE(disk.accepts_writes() || disk.is_unhealthy())
          << "operation_count=" << operation_count;
    }
  }
}

TEST_F(DiskFaultTest, ReserveRefusesWritesBeforeTheDiskIsFull) {
  conditions_.capacity_bytes = 16 * kMiB;
  const TestChunk chunk = MakeChunk(16 * kMiB);
  world_.RunFor(2s);
  uint64_t length = 0;
  absl::Status status;
  while ((status = Await(WriteFrame({&first_}, chunk, length, kBlockBytes))).ok()) {
    length += kBlockBytes;
  }
  EXPECT_EQ(GetReason(status), ErrorReason::kNoSpace);
  EXPECT_FALSE(AwaitHeartbeat(first_).disks(0).accepts_writes());
  EXPECT_EQ(Await(Seal(first_, chunk.GetPrefix(length))), kOk);
  EXPECT_EQ(Await(Verify(first_, chunk.GetPrefix(length))), kOk);
  EXPECT_EQ(Await(Delete(first_, chunk)), kOk);
  EXPECT_TRUE(AwaitHeartbeat(first_).disks(0).accepts_writes());
}

TEST_F(DiskFaultTest, PendingWritesDoNotTakeTheReserve) {
  constexpr uint64_t kCapacityBytes = 16 * kMiB;
  constexpr uint64_t kReserveBytes = kCapacityBytes / 100 * 2;
  conditions_.capacity_bytes = kCapacityBytes;
  world_.RunFor(2s);
  // Each refresh of the free space finds frames that the disk has not written yet.
  conditions_.slowdown_factor = 100;
  const auto fill_disk = [this](TestChunk chunk) -> Task<absl::Status> {
    for (uint64_t offset = 0;; offset += 4 * kBlockBytes) {
      CO_RETURN_IF_ERROR(co_await WriteFrame({&first_}, chunk, offset, 4 * kBlockBytes));
    }
  };
  std::vector<Task<absl::Status>> writes;
  while (writes.size() < 16) writes.push_back(fill_disk(MakeChunk(4 * kMiB)));
  for (const absl::Status& status : Await(WaitForAll(runtime_, std::move(writes)))) {
    EXPECT_EQ(GetReason(status), ErrorReason::kNoSpace) << status;
  }
  world_.RunFor(3s);
  EXPECT_GE(AwaitHeartbeat(first_).disks(0).available_bytes(), kReserveBytes);
}

TEST_F(DiskFaultTest, CompletelyFullDiskStillRestartsReadsSealsAndDeletes) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(300'000));
  conditions_.is_full = true;
  RestartNode(first_);
  EXPECT_EQ(GetReason(Await(WriteFrame({&first_}, MakeChunk(1), 0, 1))), ErrorReason::kNoSpace);
  EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
  RestartNode(first_);
  EXPECT_TRUE(HasContent(first_, chunk));
  EXPECT_FALSE(AwaitHeartbeat(first_).has_findings());
  EXPECT_FALSE(AwaitHeartbeat(first_).disks(0).is_unhealthy());
  EXPECT_EQ(Await(Delete(first_, chunk)), kOk);
  EXPECT_EQ(first_.FindReplicaPath(chunk), "");
  ExpectNeighborUnaffected();
}

TEST_F(ChunkserverTest, ServesAThousandStreams) {
  std::vector<TestChunk> chunks;
  while (chunks.size() < 1000) chunks.push_back(MakeChunk(200));
  for (const uint64_t offset : {0, 100}) {
    std::vector<Task<absl::Status>> writes;
    writes.reserve(chunks.size());
    for (const TestChunk& chunk : chunks)
      writes.push_back(WriteFrame({&first_}, chunk, offset, 100));
    ASSERT_THAT(Await(WaitForAll(runtime_, std::move(writes))), Each(absl::OkStatus()));
  }
}

}  // namespace
}  // namespace rackfs
