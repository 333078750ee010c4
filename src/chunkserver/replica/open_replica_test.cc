// Unsealed replicas on disks that are full, slow or damaged.
#include "chunkserver/replica/replica_index.h"
#include "chunkserver/testing.h"
#include "common/chunk_generation.h"

namespace rackfs {
namespace {

using ::testing::IsEmpty;

class OpenReplicaTest : public ChunkserverTest {
 protected:
  bool HasDamagedMetadataInAudit() {
    first_.process->Kill();
    SimulatedProcess& process = first_.host->StartProcess();
    const auto disk = process.GetRuntime().OpenDisk("/data").value();
    const DiskAudit audit = world_.RunTask(process, AuditDisk(process.GetRuntime(), *disk)).value();
    process.Kill();
    return audit.replicas.at(0).has_damaged_metadata;
  }

  absl::Status WriteWithGrant(const proto::ChunkGrant& grant, const TestChunk& chunk) {
    auto request = MakeWriteRequest({&first_}, grant.chunk_id(), 0, chunk.data);
    request.set_write_token(SignGrant(grant));
    return Await(Call(kWriteChunkMethod, first_, request, Buffer::CopyFrom(chunk.data))).status();
  }
};

TEST_F(OpenReplicaTest, SealSucceedsIfItsRenameFindsNoSpace) {
  WriteSealedChunk({&first_}, 10);
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(2000), 1000).GetPrefix(1000);
  DiskConditions& conditions = first_.disk->GetConditions();
  conditions.has_full_directories = true;
  EXPECT_EQ(Await(Seal(first_, {chunk.id, std::string(1000, 'x')})), kDamaged);
  EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
  EXPECT_EQ(GetReason(Await(WriteFrame({&first_}, chunk, 0, 1000))), ErrorReason::kChunkSealed);
  EXPECT_EQ(Await(Verify(first_, chunk)), kOk);

  conditions.has_full_directories = false;
  EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
  EXPECT_THAT(first_.FindReplicaPath(chunk), ::testing::EndsWith(".sealed"));
}

TEST_F(OpenReplicaTest, DeepCheckAndAuditReportADamagedLastHeader) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(2 * kBlockBytes), kBlockBytes);
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(chunk), 4096 + kBlockBytes + 12));
  auto request = MakeReadRequest<proto::CheckRangeRequest>(first_, chunk.id, 0, chunk.data.size());
  request.set_verify_data(true);
  EXPECT_TRUE(Await(Call(kCheckRangeMethod, first_, request))->header.has_damaged_metadata());
  EXPECT_TRUE(HasDamagedMetadataInAudit());
}

TEST_F(OpenReplicaTest, AuditAcceptsTheIndexOfAFullChunk) {
  chunk_capacity_ = kMiB;
  WriteChunk({&first_}, MakeChunk(kMiB));
  EXPECT_FALSE(HasDamagedMetadataInAudit());
}

TEST_F(OpenReplicaTest, AuditAcceptsTheFillAfterSmallAppends) {
  WriteChunk({&first_}, MakeChunk(100'000), 1000);
  EXPECT_FALSE(HasDamagedMetadataInAudit());
}

TEST_F(OpenReplicaTest, ReadOfTinyRecordsOnASlowDiskReturnsAPrefix) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(2500 * 16), 16);
  first_.disk->GetConditions().access_latency = 1500ms;
  timeout_ = 3s;
  for (uint64_t offset = 0; offset < chunk.data.size();) {
    ASSERT_OK_AND_ASSIGN(const std::string bytes,
                         Await(Read(first_, chunk.id, offset, chunk.data.size() - offset)));
    ASSERT_EQ(bytes, chunk.data.substr(offset, bytes.size()));
    offset += bytes.size();
  }
  EXPECT_THAT(GetFindings(first_), IsEmpty());
}

TEST_F(OpenReplicaTest, ReplicaThatALateWriteHasCreatedIsNotServed) {
  const TestChunk chunk = WriteSealedChunk({&first_}, 2000);
  proto::ChunkGrant grant = MakeGrant(chunk.id);
  *grant.mutable_committed_chunk() = chunk.GetSummary();
  for (const uint64_t length : {1000, 2000}) {
    ASSERT_EQ(Await(Delete(first_, chunk)), kOk);
    RestartNode(first_);
    WriteChunk({&first_}, {chunk.id, MakeChunk(length).data});
    auto request = MakeReadRequest<proto::ReadChunkRequest>(first_, chunk.id, 0, 10);
    request.set_read_token(SignGrant(grant));
    EXPECT_TRUE(absl::IsDataLoss(Await(Call(kReadChunkMethod, first_, request)).status()));
  }
}

TEST_F(OpenReplicaTest, DeepCheckCountsARecordWithoutAHeaderAsDamaged) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(2 * kBlockBytes), kBlockBytes);
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(chunk), 4096 + kBlockBytes + 12));
  auto request = MakeReadRequest<proto::CheckRangeRequest>(first_, chunk.id, 0, chunk.data.size());
  request.set_verify_data(true);
  const auto reply = Await(Call(kCheckRangeMethod, first_, request)).value().header;
  ASSERT_EQ(reply.damaged_ranges_size(), 1);
  EXPECT_EQ(reply.damaged_ranges(0).offset(), kBlockBytes);
  EXPECT_EQ(reply.damaged_ranges(0).length(), kBlockBytes);
  EXPECT_TRUE(HasContent(first_, chunk));

  // The seal stores the index, which replaces the header.
  ASSERT_EQ(Await(Seal(first_, chunk)), kOk);
  EXPECT_THAT(Await(Call(kCheckRangeMethod, first_, request))->header.damaged_ranges(), IsEmpty());
}

TEST_F(OpenReplicaTest, AuditReportsDataAfterAZeroedLastHeader) {
  const TestChunk chunk = WriteChunk({&first_}, MakeChunk(2 * kBlockBytes), kBlockBytes);
  ASSERT_OK(first_.disk->OverwriteBytes(first_.FindReplicaPath(chunk), 4096 + kBlockBytes,
                                        std::string(4096, '\0')));
  EXPECT_TRUE(HasDamagedMetadataInAudit());
}

TEST_F(OpenReplicaTest, AuditReportsAZeroedLastRecordOfOneSector) {
  // The first fill follows record 9, and record 18 overwrites its last sector.
  for (const auto& [chunk_id, record_count] :
       std::initializer_list<std::pair<ChunkId, size_t>>{{1, 1},
                                                         {2, 5},
                                                         {3, 12},
                                                         {4, 18},
                                                         {kMinRandomGeneration, 18},
                                                         {kMinRandomGeneration + 1, 19}}) {
    const TestChunk chunk = WriteChunk({&first_}, {chunk_id, std::string(record_count, 'x')}, 1);
    const std::string path = first_.FindReplicaPath(chunk);
    EXPECT_FALSE(HasDamagedMetadataInAudit()) << record_count;
    ASSERT_OK(first_.disk->OverwriteBytes(path, (record_count - 1) * 4096, std::string(4096, 0)));
    EXPECT_TRUE(HasDamagedMetadataInAudit()) << record_count;
    ASSERT_OK(first_.disk->RemoveFile(path));
    ASSERT_OK(StartNode(first_));
  }
}

TEST_F(OpenReplicaTest, AuditReportsAZeroedEndOfAReplicaWithALegacyId) {
  const std::string path = first_.FindReplicaPath(WriteChunk({&first_}, MakeChunk(12), 1));
  const size_t zeroed_bytes = first_.disk->ReadFile(path)->size() - 11 * kSectorBytes;
  ASSERT_OK(first_.disk->OverwriteBytes(path, 11 * kSectorBytes, std::string(zeroed_bytes, 0)));
  EXPECT_TRUE(HasDamagedMetadataInAudit());
}

TEST_F(OpenReplicaTest, TokenOfAnEarlierBootCreatesNoReplica) {
  const TestChunk chunk = MakeChunk(1000);
  proto::ChunkGrant grant = MakeGrant(chunk.id, {&first_});
  grant.add_boot_ids(GetRegistration(first_).boot_id());
  ASSERT_OK(WriteWithGrant(grant, chunk));
  ASSERT_EQ(Await(Delete(first_, chunk)), kOk);
  RestartNode(first_);

  EXPECT_EQ(GetReason(WriteWithGrant(grant, chunk)), ErrorReason::kChunkSealed);
  EXPECT_EQ(first_.FindReplicaPath(chunk), "");
}

TEST_F(OpenReplicaTest, TokenThatOutlivesATombstoneCreatesNoReplica) {
  constexpr LogIndex kDeletionIndex = 15;
  const TestChunk chunk = WriteSealedChunk({&first_}, 1000);
  ASSERT_EQ(Await(Delete(first_, chunk, kDeletionIndex)), kOk);
  world_.RunFor(11min);
  proto::ChunkGrant grant = MakeGrant(chunk.id, {&first_});
  grant.set_open_log_index(kDeletionIndex - 1);
  EXPECT_EQ(GetReason(WriteWithGrant(grant, chunk)), ErrorReason::kChunkSealed);

  grant.set_chunk_id(MakeChunk(0).id);
  grant.set_open_log_index(kDeletionIndex);
  EXPECT_OK(WriteWithGrant(grant, chunk));
}

TEST_F(OpenReplicaTest, SealKeepsLaterBytesThatAreTemporarilyUnreadable) {
  constexpr uint64_t kRecordFileBytes = kSectorBytes + kBlockBytes;
  // The header and the data of the second record, and the header of the last one.
  for (const uint64_t offset :
       {kRecordFileBytes, kRecordFileBytes + kSectorBytes, 2 * kRecordFileBytes}) {
    SCOPED_TRACE(offset);
    const TestChunk chunk = WriteChunk({&first_}, MakeChunk(3 * kBlockBytes), kBlockBytes);
    CyclePower(first_);
    ASSERT_OK(
        first_.disk->SetFileFaults(first_.FindReplicaPath(chunk), {.unreadable_offset = offset}));
    auto request = MakeCommand<proto::SealReplicasRequest>(first_);
    *request.add_chunks() = chunk.GetPrefix(kBlockBytes).GetSummary();
    request.mutable_chunks(0)->set_keeps_later_bytes(true);

    ASSERT_OK_AND_ASSIGN(const auto reply, Await(Call(kSealReplicasMethod, first_, request)));

    EXPECT_EQ(reply.header.outcomes(0), kOk);
    ASSERT_OK(first_.disk->SetFileFaults(first_.FindReplicaPath(chunk), {}));
    EXPECT_EQ(GetReason(Await(WriteFrame({&first_}, chunk, 0, 1000))), ErrorReason::kChunkSealed);
    EXPECT_EQ(Await(Seal(first_, chunk)), kOk);
    EXPECT_TRUE(HasContent(first_, chunk));
  }
}

}  // namespace
}  // namespace rackfs
