#include "chunkserver/testing.h"

namespace rackfs {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;

class DiskAuditTest : public ChunkserverTest {
 protected:
  void SetUp() override {
    first_.process->Kill();
    disk_ = process_.GetRuntime().OpenDisk("/data").value();
  }

  const TestChunk sealed_chunk_ = WriteSealedChunk({&first_}, 200'000);
  const TestChunk open_chunk_ = WriteChunk({&first_}, MakeChunk(3000), 1000);
  SimulatedProcess& process_ = first_.host->StartProcess();
  std::shared_ptr<Disk> disk_;
};

TEST_F(DiskAuditTest, ListsEveryReplicaWithoutWriting) {
  const DiskCounters counters = first_.disk->GetCounters();
  ASSERT_OK_AND_ASSIGN(const DiskAudit audit,
                       world_.RunTask(process_, AuditDisk(process_.GetRuntime(), *disk_)));
  EXPECT_EQ(audit.disk_id, first_.disk_id);
  ASSERT_EQ(audit.replicas.size(), 2);
  for (const ReplicaAudit& replica : audit.replicas) {
    const TestChunk& chunk = replica.is_sealed ? sealed_chunk_ : open_chunk_;
    EXPECT_EQ(replica.chunk_id, chunk.id);
    EXPECT_EQ(replica.length, chunk.data.size());
    EXPECT_EQ(replica.crc32c, ComputeCrc32c(chunk.data));
    EXPECT_THAT(replica.damaged_ranges, IsEmpty());
    EXPECT_FALSE(replica.has_damaged_metadata);
  }
  EXPECT_EQ(first_.disk->GetCounters().written_bytes, counters.written_bytes);
  EXPECT_EQ(first_.disk->GetCounters().sync_count, counters.sync_count);
}

TEST_F(DiskAuditTest, ReportsDamagedAndAbsentRanges) {
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(open_chunk_), 4096));
  const auto audit_replica = [&](ChunkId chunk_id) {
    return world_.RunTask(process_, AuditReplica(process_.GetRuntime(), *disk_, chunk_id, 3500));
  };
  ASSERT_OK_AND_ASSIGN(const ReplicaAudit audit, audit_replica(open_chunk_.id));
  EXPECT_THAT(audit.damaged_ranges, ElementsAre(DamagedRange{1000, 1000}, DamagedRange{3000, 500}));
  EXPECT_EQ(audit.crc32c, open_chunk_.GetPrefix(1000).GetSummary().crc32c());
  EXPECT_TRUE(absl::IsNotFound(audit_replica(99).status()));
}

TEST_F(DiskAuditTest, WaitsForTheSectorsOfConcurrentAppends) {
  const std::string path = first_.FindReplicaPath(open_chunk_);
  ASSERT_OK_AND_ASSIGN(const std::string content, first_.disk->ReadFile(path));
  // Each of the three records has one sector: the data of the last, and the header of the second.
  for (const uint64_t offset : {2 * 4096 + 500, 4096}) {
    ASSERT_OK(first_.disk->FlipBit(path, offset));
    const auto result = StartTask(process_.GetRuntime(), AuditDisk(process_.GetRuntime(), *disk_));
    world_.RunFor(50ms);
    ASSERT_OK(first_.disk->OverwriteBytes(path, 0, content));

    ASSERT_OK_AND_ASSIGN(const DiskAudit audit, *world_.RunTask(process_, result.TakeValue()));
    ASSERT_EQ(audit.replicas.size(), 2);
    for (const ReplicaAudit& replica : audit.replicas) {
      EXPECT_THAT(replica.damaged_ranges, IsEmpty()) << "offset=" << offset;
      EXPECT_FALSE(replica.has_damaged_metadata) << "offset=" << offset;
    }
  }
}

TEST_F(DiskAuditTest, ReportsPersistentDamageInTheLastRecord) {
  ASSERT_OK(first_.disk->FlipBit(first_.FindReplicaPath(open_chunk_), 2 * 4096 + 500));
  ASSERT_OK_AND_ASSIGN(const DiskAudit audit,
                       world_.RunTask(process_, AuditDisk(process_.GetRuntime(), *disk_)));
  EXPECT_THAT(audit.replicas, Contains(Field(&ReplicaAudit::damaged_ranges,
                                             ElementsAre(DamagedRange{2000, 1000}))));
}

}  // namespace
}  // namespace rackfs
