#include <algorithm>

#include "chunkserver/testing.h"

namespace rackfs {
namespace {

using ::testing::Each;
using ::testing::IsEmpty;

constexpr uint64_t kFrameBytes = 256 * kKiB;
constexpr uint64_t kRecordFileBytes = 4096 + kFrameBytes;

// Returns the file offset of a byte of a chunk that was written in frames of kFrameBytes.
uint64_t GetFileOffset(uint64_t chunk_offset) {
  return chunk_offset + (chunk_offset / kFrameBytes + 1) * 4096;
}

struct Corruption {
  const char* name;
  std::function<absl::Status(SimulatedDisk& disk, const std::string& path,
                             const std::string& bytes)>
      apply;
  // The bytes of a chunk of four frames that remain readable.
  uint64_t readable_bytes;
};

Corruption MakeOverwrite(const char* name, uint64_t offset, uint64_t length, uint64_t lost_bytes) {
  return {name,
          [=](SimulatedDisk& disk, const std::string& path, const std::string&) {
            return disk.OverwriteBytes(path, offset, std::string(length, '\0'));
          },
          kMiB - lost_bytes};
}

Corruption MakeBitFlip(const char* name, uint64_t offset, uint64_t lost_bytes) {
  return {name,
          [=](SimulatedDisk& disk, const std::string& path, const std::string&) {
            return disk.FlipBit(path, offset);
          },
          kMiB - lost_bytes};
}

Corruption MakeTruncation(const char* name, uint64_t size, uint64_t readable_bytes) {
  return {name,
          [=](SimulatedDisk& disk, const std::string& path, const std::string&) {
            return disk.TruncateFile(path, size);
          },
          readable_bytes};
}

std::vector<Corruption> ListCorruptions() {
  return {MakeBitFlip("DataBit", GetFileOffset(300'000), kBlockBytes),
          MakeBitFlip("HeaderBit", kRecordFileBytes + 30, 0),
          MakeBitFlip("HeaderPaddingBit", 4000, 0),
          MakeBitFlip("IndexBit", 4 * kRecordFileBytes + 40, 0),
          MakeBitFlip("IndexSizeBit", 4 * kRecordFileBytes + 4093, 0),
          MakeOverwrite("ZeroedSector", GetFileOffset(8192), 4096, kBlockBytes),
          MakeOverwrite("RegionWithHeader", kRecordFileBytes - 8192, 64 * kKiB, 2 * kBlockBytes),
          MakeTruncation("TruncatedIndex", 4 * kRecordFileBytes, kMiB),
          MakeTruncation("TruncatedData", GetFileOffset(5 * kBlockBytes + 1), 5 * kBlockBytes),
          MakeTruncation("EmptyFile", 0, 0),
          {"DeletedFile", [](auto& disk, auto& path, auto&) { return disk.RemoveFile(path); }, 0},
          {"MisdirectedRecord",
           [](auto& disk, auto& path, auto& bytes) {
             return disk.OverwriteBytes(path, kRecordFileBytes, bytes.substr(0, kRecordFileBytes));
           },
           kMiB - kFrameBytes},
          {"HeaderAndIndex",
           [](auto& disk, auto& path, auto& bytes) {
             RETURN_IF_ERROR(disk.FlipBit(path, kRecordFileBytes));
             return disk.FlipBit(path, bytes.size() - 4096);
           },
           kMiB - kFrameBytes}};
}

class CorruptionTest : public ChunkserverTest, public ::testing::WithParamInterface<Corruption> {};

TEST_P(CorruptionTest, IsFoundByScrubNeverServedAndRepairedBlockByBlock) {
  const TestChunk chunk = WriteSealedChunk(chain_, kMiB, kFrameBytes);
  ASSERT_EQ(Await(Verify(first_, chunk)), kOk);
  const std::string path = first_.FindReplicaPath(chunk);
  ASSERT_OK(GetParam().apply(*first_.disk, path, first_.disk->ReadFile(path).value()));
  EXPECT_EQ(Await(Verify(first_, chunk)), first_.disk->ReadFile(path).ok() ? kDamaged : kMissing);

  uint64_t readable_bytes = 0;
  for (uint64_t offset = 0; offset < kMiB; offset += kBlockBytes) {
    const auto block = Await(Read(first_, chunk.id, offset, kBlockBytes));
    if (!block.ok()) continue;
    EXPECT_TRUE(*block == chunk.data.substr(offset, kBlockBytes));
    readable_bytes += kBlockBytes;
  }
  EXPECT_EQ(readable_bytes, GetParam().readable_bytes);

  const uint64_t initial_read_bytes = second_.disk->GetCounters().read_bytes;
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kOk);
  if (readable_bytes == kMiB) EXPECT_EQ(second_.disk->GetCounters().read_bytes, initial_read_bytes);
  EXPECT_THAT(GetFindings(first_), IsEmpty());
  CyclePower(first_);
  EXPECT_EQ(Await(Verify(first_, chunk)), kOk);
  EXPECT_TRUE(HasContent(first_, chunk));
}

INSTANTIATE_TEST_SUITE_P(, CorruptionTest, ::testing::ValuesIn(ListCorruptions()),
                         [](const auto& parameter) { return parameter.param.name; });

using RepairTest = ChunkserverTest;

TEST_F(RepairTest, FileOfAnotherChunkIsNeverServed) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 100'000);
  const TestChunk other = WriteSealedChunk({&first_}, 100'000);
  ASSERT_OK(first_.disk->OverwriteBytes(first_.FindReplicaPath(chunk), 0,
                                        *first_.disk->ReadFile(first_.FindReplicaPath(other))));
  RestartNode(first_);
  EXPECT_TRUE(absl::IsDataLoss(Await(Read(first_, chunk.id, 0, 1000)).status()));
  EXPECT_EQ(Await(Verify(first_, chunk)), kDamaged);
}

TEST_F(RepairTest, CopiesChunksOfAnyLengthAndFraming) {
  for (const uint64_t length : {1UL, 4032UL, 4033UL, kMiB - 1, kMiB, 3 * kMiB + 1}) {
    const TestChunk chunk = WriteSealedChunk({&first_}, length, 100'003);
    EXPECT_EQ(Await(Repair(second_, chunk, {&third_, &first_})), kOk);
    EXPECT_EQ(Await(Verify(second_, chunk)), kOk);
    EXPECT_TRUE(HasContent(second_, chunk));
  }
}

TEST_F(RepairTest, MergesThreeDifferentlyDamagedReplicas) {
  const TestChunk chunk = WriteSealedChunk(chain_, kMiB, kFrameBytes);
  // Each block is intact on exactly one replica.
  for (uint64_t block = 0; block < kMiB / kBlockBytes; ++block) {
    for (const TestNode* node : {chain_[block % 3], chain_[(block + 1) % 3]}) {
      ASSERT_OK(
          node->disk->FlipBit(node->FindReplicaPath(chunk), GetFileOffset(block * kBlockBytes)));
    }
  }
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_, &third_})), kOk);
  EXPECT_TRUE(HasContent(first_, chunk));
}

TEST_F(RepairTest, KeepsTheRemainsIfABlockIsIntactNowhere) {
  const TestChunk chunk = WriteSealedChunk(chain_, kMiB, kFrameBytes);
  for (const TestNode* node : chain_) {
    ASSERT_OK(node->disk->FlipBit(node->FindReplicaPath(chunk), GetFileOffset(kMiB - 1)));
  }
  const std::string path = first_.FindReplicaPath(chunk);
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_, &third_})), kDamaged);
  // An unreachable source might hold the block.
  third_.process->Kill();
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_, &third_})), kRetry);
  EXPECT_EQ(first_.FindReplicaPath(chunk), path);
  EXPECT_TRUE(HasContent(first_, chunk.GetPrefix(kMiB - kBlockBytes)));
}

TEST_F(RepairTest, RejectsReplicasThatMatchOnlyTheirOwnChecksums) {
  const TestChunk chunk = WriteSealedChunk({&third_}, 300'000);
  const TestChunk wrong = WriteChunk({&first_, &second_}, {chunk.id, MakeChunk(300'000).data});
  ASSERT_EQ(Await(Seal(first_, wrong)), kOk);
  EXPECT_EQ(Await(Verify(first_, chunk)), kDamaged);
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kDamaged);
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_, &third_})), kOk);
  EXPECT_TRUE(HasContent(first_, chunk));
}

TEST_F(RepairTest, ReplacesAShortUnsealedReplica) {
  const TestChunk chunk = WriteSealedChunk({&second_}, 300'000);
  WriteChunk({&first_}, chunk.GetPrefix(100'000));
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kOk);
  EXPECT_THAT(first_.FindReplicaPath(chunk), ::testing::EndsWith(".sealed"));
  EXPECT_EQ(GetReason(Await(WriteFrame({&first_}, chunk, 100'000, 1))), ErrorReason::kChunkSealed);
  EXPECT_TRUE(HasContent(first_, chunk));
}

TEST_F(RepairTest, ReadAheadIntoATornTailIsNotAFinding) {
  const TestChunk chunk = WriteChunk({&second_}, MakeChunk(2 * kBlockBytes), kBlockBytes);
  RestartNode(second_);
  ASSERT_OK(second_.disk->FlipBit(second_.FindReplicaPath(chunk), 2 * kBlockBytes));
  EXPECT_EQ(Await(Repair(first_, chunk.GetPrefix(kBlockBytes), {&second_})), kOk);
  EXPECT_THAT(GetFindings(second_), IsEmpty());
}

TEST_F(RepairTest, SkipsASilentSource) {
  const TestChunk chunk = WriteSealedChunk({&second_, &third_}, 8 * kMiB);
  second_.host->CutPower();
  const TimePoint start = world_.GetTime();
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_, &third_})), kOk);
  EXPECT_LT(world_.GetTime() - start, 7s);
}

TEST_F(RepairTest, FailedSyncIsNotReportedAsACopy) {
  WriteSealedChunk({&first_}, 10);
  const TestChunk chunk = WriteSealedChunk({&second_}, 300'000);
  first_.disk->GetConditions().failing_sync_count = 1;
  EXPECT_EQ(Await(Repair(first_, chunk, {&second_})), kRetry);
  EXPECT_EQ(first_.FindReplicaPath(chunk), "");
}

TEST_F(RepairTest, TemporaryFileOfAFailedRepairIsRemovedAfterTheDiskRecovers) {
  const TestChunk chunk = WriteSealedChunk({&second_}, kMiB);
  const auto has_temporary_file = [&] {
    return std::ranges::any_of(first_.disk->ListFiles(),
                               [](const std::string& path) { return path.ends_with(".partial"); });
  };
  StartTask(runtime_, Repair(first_, chunk, {&second_}));
  ASSERT_TRUE(world_.RunUntil(has_temporary_file, 1s));
  first_.disk->GetConditions().error_probability = 1;
  world_.RunFor(20s);
  EXPECT_TRUE(has_temporary_file());
  first_.disk->GetConditions().error_probability = 0;
  world_.RunFor(10s);
  EXPECT_FALSE(has_temporary_file());
}

TEST_F(RepairTest, StopsAtTheDeadlineAndAtANewerBallot) {
  const TestChunk chunk = WriteSealedChunk({&second_}, 8 * kMiB);
  const auto request = MakeRepairRequest(first_, {chunk}, {&second_}, kMiB);
  timeout_ = 1s;
  EXPECT_THAT(Await(Call(kRepairReplicasMethod, first_, request)).value().header.outcomes(),
              Each(kRetry));
  timeout_ = 60s;
  const auto repair = StartTask(runtime_, Call(kRepairReplicasMethod, first_, request));
  world_.RunFor(1s);
  stamp_.set_ballot_round(6);
  stamp_.set_first_log_index(21);
  GetFindings(first_);
  EXPECT_TRUE(world_.RunUntil([&] { return repair.IsSet(); }, 200ms));
  world_.RunFor(first_.options.settings.stall_timeout + 200ms);
  EXPECT_EQ(first_.FindReplicaPath(chunk), "");
}

TEST_F(RepairTest, NewerBallotResumesAPausedJobWithoutRepeatingItsTransfers) {
  const TestChunk chunk = WriteSealedChunk({&second_}, 8 * kMiB);
  auto request = MakeRepairRequest(first_, {chunk}, {&second_}, kMiB);
  StartTask(runtime_, Call(kRepairReplicasMethod, first_, request));
  world_.RunFor(6s);
  stamp_.set_ballot_round(6);
  stamp_.set_first_log_index(21);
  GetFindings(first_);
  world_.RunFor(4s);
  EXPECT_THAT(first_.FindReplicaPath(chunk), ::testing::EndsWith(".partial"));

  request.clear_chunks();
  *request.mutable_stamp() = stamp_;
  const TimePoint resume_time = world_.GetTime();
  // The second request finds the job ended.
  for (int request_count = 0; request_count < 2; ++request_count) {
    const auto reply = Await(Call(kRepairReplicasMethod, first_, request)).value().header;
    EXPECT_THAT(reply.chunk_ids(), ::testing::ElementsAre(chunk.id));
    EXPECT_THAT(reply.outcomes(), ::testing::ElementsAre(kOk));
  }
  EXPECT_NEAR(ToSeconds(world_.GetTime() - resume_time), 2, 0.5);
  EXPECT_THAT(first_.FindReplicaPath(chunk), ::testing::EndsWith(".sealed"));

  request.set_placement_log_index(request.placement_log_index() + 1);
  EXPECT_THAT(Await(Call(kRepairReplicasMethod, first_, request)).value().header.outcomes(),
              IsEmpty());
}

class PacingTest : public ::testing::Test, public ChunkserverFixture {
 protected:
  static constexpr double kBandwidth = 40e6;

  struct Measurement {
    double payload_bytes_per_second = 0;
    // The largest increase of the observed counter in a one-second window.
    double peak_window_bytes = 0;
    // The samples in which the observed counter increased by at least one block.
    int transfer_count = 0;
  };

  TestNode& AddPacedNode(const std::function<void(ChunkserverOptions&)>& configure = [](auto&) {}) {
    TestNode& node = DefineNode();
    node.options.bandwidth.host_bandwidth = kBandwidth;
    configure(node.options);
    EXPECT_OK(StartNode(node));
    return node;
  }

  void AddRequest(const TestNode& destination, const TestNode& source, double bytes_per_second,
                  size_t chunk_count, uint64_t chunk_bytes = kMiB) {
    std::vector<TestChunk> chunks;
    while (chunks.size() < chunk_count) chunks.push_back(WriteSealedChunk({&source}, chunk_bytes));
    payload_bytes_ += chunk_count * chunk_bytes;
    calls_.push_back(Call(kRepairReplicasMethod, destination,
                          MakeRepairRequest(destination, chunks, {&source},
                                            static_cast<uint64_t>(bytes_per_second))));
  }

  // Runs the added requests concurrently, and samples `counter` every 10 ms, after a call of
  // `update_counter`.
  Measurement RunRequests(
      const uint64_t& counter, const std::function<void()>& update_counter = [] {}) {
    world_.RunFor(1s);
    const TimePoint start = world_.GetTime();
    const auto replies = StartTask(runtime_, WaitForAll(runtime_, std::exchange(calls_, {})));
    std::vector<uint64_t> samples(100, counter);
    uint64_t peak_bytes = 0;
    int transfer_count = 0;
    while (!replies.IsSet()) {
      world_.RunFor(10ms);
      update_counter();
      peak_bytes = std::max(peak_bytes, counter - samples[samples.size() - 100]);
      if (counter - samples.back() >= kBlockBytes) ++transfer_count;
      samples.push_back(counter);
    }
    const auto results = Await(replies.TakeValue());
    for (const auto& reply : results.value())
      EXPECT_THAT(reply.value().header.outcomes(), Each(kOk));
    return {
        static_cast<double>(std::exchange(payload_bytes_, 0)) / ToSeconds(world_.GetTime() - start),
        static_cast<double>(peak_bytes), transfer_count};
  }

  static const uint64_t& GetIngressCounter(const TestNode& node) {
    return node.host->GetInterface().ingress.transferred_bytes;
  }

  std::vector<Task<absl::StatusOr<Message<proto::ReplicaOutcomes>>>> calls_;
  uint64_t payload_bytes_ = 0;
};

TEST_F(PacingTest, RequestAchievesItsRateWithSmallAndLargeChunksAndSlowSyncs) {
  const TestNode& source = AddPacedNode();
  const TestNode& destination = AddPacedNode();
  destination.disk->GetConditions().sync_latency = 30ms;
  for (const auto& [rate, chunk_count, chunk_bytes] :
       {std::tuple(9e6, 48, kMiB), std::tuple(9e6, 2, 24 * kMiB), std::tuple(3e5, 3, kMiB)}) {
    AddRequest(destination, source, rate, chunk_count, chunk_bytes);
    const Measurement measurement = RunRequests(GetIngressCounter(destination));
    EXPECT_GT(measurement.payload_bytes_per_second, 0.93 * rate);
    EXPECT_LT(measurement.peak_window_bytes, 1.05 * rate);
  }
}

TEST_F(PacingTest, DestinationEnforcesItsShareOfTheHostCap) {
  heartbeat_reply_.set_host_server_count(2);
  const TestNode& destination = AddPacedNode();
  for (int index = 0; index < 4; ++index) AddRequest(destination, AddPacedNode(), 9e6, 5);
  const Measurement measurement = RunRequests(GetIngressCounter(destination));
  EXPECT_LT(measurement.peak_window_bytes, kBandwidth / 8);
  EXPECT_GT(measurement.payload_bytes_per_second, 0.8 * kBandwidth / 8);
}

TEST_F(PacingTest, SourceEnforcesTheHostCap) {
  const TestNode& source = AddPacedNode();
  for (int index = 0; index < 4; ++index) AddRequest(AddPacedNode(), source, 9e6, 10);
  const Measurement measurement = RunRequests(source.host->GetInterface().egress.transferred_bytes);
  EXPECT_LT(measurement.peak_window_bytes, kBandwidth / 4);
  EXPECT_GT(measurement.payload_bytes_per_second, 0.8 * kBandwidth / 4);
}

TEST_F(PacingTest, BothEndsEnforceTheDiskCap) {
  const TestNode& fast_node = AddPacedNode();
  const TestNode& slow_node =
      AddPacedNode([](auto& options) { options.bandwidth.disk_bandwidth = 8e6; });
  AddRequest(slow_node, fast_node, 9e6, 8);
  EXPECT_LT(RunRequests(slow_node.disk->GetCounters().written_bytes).peak_window_bytes, 2e6);
  AddRequest(fast_node, slow_node, 9e6, 8);
  EXPECT_LT(RunRequests(slow_node.disk->GetCounters().read_bytes).peak_window_bytes, 2e6);
}

TEST_F(PacingTest, DividedTransfersUseMostOfTheDiskCap) {
  constexpr double kCap = 2e6;
  const TestNode& fast_node = AddPacedNode();
  const TestNode& slow_node =
      AddPacedNode([](auto& options) { options.bandwidth.disk_bandwidth = 4 * kCap; });
  AddRequest(slow_node, fast_node, 9e6, 16);
  const Measurement writes = RunRequests(slow_node.disk->GetCounters().written_bytes);
  AddRequest(fast_node, slow_node, 9e6, 16);
  const Measurement reads = RunRequests(slow_node.disk->GetCounters().read_bytes);
  for (const Measurement& measurement : {writes, reads}) {
    EXPECT_LT(measurement.payload_bytes_per_second, kCap);
    EXPECT_GT(measurement.payload_bytes_per_second, 0.8 * kCap);
    EXPECT_LT(measurement.peak_window_bytes, kCap);
  }
}

TEST_F(PacingTest, ReadBackOfARepairInPlaceIsInsideTheDiskCap) {
  const TestNode& source = AddPacedNode();
  const TestNode& destination =
      AddPacedNode([](auto& options) { options.bandwidth.disk_bandwidth = 8e6; });
  std::vector<TestChunk> chunks(8);
  for (TestChunk& chunk : chunks) chunk = WriteSealedChunk({&source, &destination}, kMiB);
  calls_.push_back(Call(kRepairReplicasMethod, destination,
                        MakeRepairRequest(destination, chunks, {&source}, 9'000'000)));
  const auto& counters = destination.disk->GetCounters();
  const uint64_t initial_read_bytes = counters.read_bytes;
  uint64_t total_bytes = counters.read_bytes + counters.written_bytes;
  const auto update_total = [&] { total_bytes = counters.read_bytes + counters.written_bytes; };
  EXPECT_LT(RunRequests(total_bytes, update_total).peak_window_bytes, 2e6);
  EXPECT_GE(counters.read_bytes - initial_read_bytes, 2 * chunks.size() * kMiB);
}

TEST_F(PacingTest, PaddingOfTinyAppendsIsInsideTheDiskCap) {
  const TestNode& source =
      AddPacedNode([](auto& options) { options.bandwidth.disk_bandwidth = 4e6; });
  const TestNode& destination = AddPacedNode();
  // The file has about 8 MiB, which takes longer than the deadline of a fetch.
  const TestChunk chunk = WriteSealedChunk({&source}, 200'000, /*frame_bytes=*/100);
  calls_.push_back(Call(kRepairReplicasMethod, destination,
                        MakeRepairRequest(destination, {chunk}, {&source}, 940'000)));
  EXPECT_LT(RunRequests(source.disk->GetCounters().read_bytes).peak_window_bytes, 1e6);
}

TEST_F(PacingTest, ChunksOfTinyAppendsCompleteInTurn) {
  const TestNode& source =
      AddPacedNode([](auto& options) { options.bandwidth.disk_bandwidth = 15e6; });
  const TestNode& destination = AddPacedNode();
  // The sectors of each chunk take about two seconds.
  std::vector<TestChunk> chunks(6);
  for (TestChunk& chunk : chunks) chunk = WriteSealedChunk({&source}, 150'000, /*frame_bytes=*/100);
  timeout_ = 7s;
  ASSERT_OK_AND_ASSIGN(const auto reply,
                       Await(Call(kRepairReplicasMethod, destination,
                                  MakeRepairRequest(destination, chunks, {&source}, 3'500'000))));
  EXPECT_GE(std::ranges::count(reply.header.outcomes(), kOk), 2);
}

TEST_F(PacingTest, SourceThatResumesAfterAPauseCausesNoBurst) {
  const TestNode& source =
      AddPacedNode([](auto& options) { options.settings.enable_pacing = false; });
  const TestNode& destination = AddPacedNode();
  AddRequest(destination, source, 4e6, 20);
  world_.GetEvents().ScheduleAfter(2s, [&] { source.process->Pause(); });
  world_.GetEvents().ScheduleAfter(4s, [&] { source.process->Resume(); });
  EXPECT_LT(RunRequests(GetIngressCounter(destination)).peak_window_bytes, 4e6 / 0.9);
}

TEST_F(PacingTest, ExceedsTheCapWhenDisabled) {
  const auto disable_pacing = [](auto& options) { options.settings.enable_pacing = false; };
  const TestNode& destination = AddPacedNode(disable_pacing);
  AddRequest(destination, AddPacedNode(disable_pacing), 9e6, 24);
  EXPECT_GT(RunRequests(GetIngressCounter(destination)).peak_window_bytes, kBandwidth / 2);
}

TEST_F(PacingTest, ScrubTakesTheTimeOfItsRate) {
  const TestNode& node = AddPacedNode();
  const TestChunk chunk = WriteSealedChunk({&node}, 8 * kMiB);
  const TimePoint start = world_.GetTime();
  EXPECT_EQ(Await(Verify(node, chunk, 2 * kMiB)), kOk);
  EXPECT_NEAR(ToSeconds(world_.GetTime() - start), 4, 0.05);
}

TEST_F(PacingTest, ScrubReadsOneWholeTransferAtATime) {
  const TestNode& node = AddPacedNode();
  const TestChunk chunk = WriteSealedChunk({&node}, 24 * kMiB, kMaxFrameBytes);
  const uint64_t& read_bytes = node.disk->GetCounters().read_bytes;
  const uint64_t initial_bytes = read_bytes;
  const auto outcome = StartTask(runtime_, Verify(node, chunk, 8 * kMiB));
  for (const uint64_t expected_mib : {8, 16, 24}) {
    world_.RunFor(900ms);
    EXPECT_EQ((read_bytes - initial_bytes) / kMiB, expected_mib);
  }
  EXPECT_EQ(Await(outcome.TakeValue()), kOk);
}

TEST_F(PacingTest, ConcurrentJobsReadAndWriteWholeTransfers) {
  const TestNode& node = AddPacedNode();
  const TestNode& peer = AddPacedNode();
  for (int index = 0; index < 3; ++index) AddRequest(peer, node, 3e6, 1, 16 * kMiB);
  EXPECT_LE(RunRequests(node.disk->GetCounters().read_bytes).transfer_count, 6);
  for (int index = 0; index < 3; ++index) AddRequest(node, peer, 3e6, 1, 16 * kMiB);
  EXPECT_LE(RunRequests(node.disk->GetCounters().written_bytes).transfer_count, 6);
}

TEST_F(PacingTest, JobsThatShareLittleMemoryKeepTheirRatesAndReadNothingTwice) {
  const auto limit_memory = [](auto& options) { options.settings.memory_limit_bytes = 128 * kMiB; };
  const TestNode& source = AddPacedNode(limit_memory);
  const TestNode& destination = AddPacedNode(limit_memory);
  for (int index = 0; index < 8; ++index) AddRequest(destination, source, 1e6, 1, 12 * kMiB);
  const uint64_t& read_bytes = source.disk->GetCounters().read_bytes;
  const uint64_t initial_bytes = read_bytes;
  EXPECT_GT(RunRequests(read_bytes).payload_bytes_per_second, 0.8 * 8e6);
  EXPECT_LT(read_bytes - initial_bytes, 8 * 12 * kMiB * 103 / 100);
}

// The streams of a stripe pause like this while one of them waits for its disk.
TEST_F(PacingTest, StreamThatPausesKeepsItsReadAhead) {
  const TestNode& source = AddPacedNode();
  const TestNode& destination = AddPacedNode();
  AddRequest(destination, source, 4e6, 1, 24 * kMiB);
  world_.GetEvents().ScheduleAfter(2s, [&] { destination.process->Pause(); });
  world_.GetEvents().ScheduleAfter(5s, [&] { destination.process->Resume(); });
  const uint64_t& read_bytes = source.disk->GetCounters().read_bytes;
  const uint64_t initial_bytes = read_bytes;
  RunRequests(read_bytes);
  EXPECT_LT(read_bytes - initial_bytes, 24 * kMiB * 103 / 100);
}

TEST_F(PacingTest, DiskLatencyDoesNotIdleTheLink) {
  const TestNode& source = AddPacedNode();
  const TestNode& destination = AddPacedNode();
  AddRequest(destination, source, 9e6, 1, 64 * kMiB);
  for (const TestNode* node : {&source, &destination})
    node->disk->GetConditions().access_latency = 200ms;
  const auto reply = StartTask(runtime_, std::move(calls_.front()));
  world_.RunFor(2s);
  const uint64_t initial_bytes = GetIngressCounter(destination);
  world_.RunFor(4s);
  EXPECT_GT(GetIngressCounter(destination) - initial_bytes, 0.97 * 4 * 9e6);
  EXPECT_THAT(Await(reply.TakeValue()).value().value().header.outcomes(), Each(kOk));
}

// Keeps one read of `chunk` pending until the end of the test.
Task<> ReadForever(ChunkserverFixture& fixture, const TestNode& node, ChunkId chunk_id) {
  while (true) (co_await fixture.Read(node, chunk_id, 0, kMiB)).IgnoreError();
}

TEST_F(PacingTest, RepairAndScrubGetTheirRatesFromADiskThatClientsSaturate) {
  const auto use_defaults = [](auto& options) { options.bandwidth = {}; };
  const TestNode& source = AddPacedNode(use_defaults);
  source.disk->GetConditions().bytes_per_second = 150'000'000;
  const TestChunk chunk = WriteSealedChunk({&source}, 16 * kMiB, kMiB);
  const TestNode& destination = AddPacedNode(use_defaults);
  constexpr double kRate = 0.225 * 125e6;
  AddRequest(destination, source, kRate, 128);
  for (int index = 0; index < 64; ++index) runtime_.Spawn(ReadForever(*this, source, chunk.id));
  EXPECT_GT(RunRequests(GetIngressCounter(destination)).payload_bytes_per_second, 0.2 * 125e6);

  const TimePoint start = world_.GetTime();
  EXPECT_EQ(Await(Verify(source, chunk, 16 * kMiB)), kOk);
  EXPECT_LT(world_.GetTime() - start, 1500ms);
}

}  // namespace
}  // namespace rackfs
