#include "chunkserver/replica/replica_name.h"
#include "chunkserver/testing.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;

constexpr uint64_t kChunkBytes = 4 * kBlockBytes;
constexpr uint64_t kDataFileOffset = 4096;

class DuplicateTest : public ChunkserverTest {
 protected:
  // Gives `first_` a second file of the chunk, which its next process takes for the replica.
  std::string AddFile(const std::string& bytes, uint32_t length = kChunkBytes) {
    const ReplicaName name{
        .chunk_id = chunk_.id, .placement_index = 5, .length = length, .is_sealed = true};
    first_.process->Kill();
    SimulatedProcess& process = first_.host->StartProcess();
    const auto write_file = [&]() -> Task<absl::Status> {
      CO_ASSIGN_OR_RETURN(const auto disk, process.GetRuntime().OpenDisk("/data"));
      CO_ASSIGN_OR_RETURN(const auto file,
                          co_await disk->OpenFile(name.FormatPath(), {OpenMode::kCreateNew}));
      co_return co_await file->WriteAndSync(0, {Buffer::CopyFrom(bytes)});
    };
    EXPECT_OK(world_.RunTask(process, write_file()));
    process.Kill();
    EXPECT_OK(StartNode(first_));
    return name.FormatPath();
  }

  std::string MakeDamagedBytes() const {
    std::string bytes = first_.disk->ReadFile(original_path_).value();
    bytes[kDataFileOffset] ^= 1;
    return bytes;
  }

  const TestChunk chunk_ = WriteSealedChunk({&first_}, kChunkBytes);
  const std::string original_path_ = first_.FindReplicaPath(chunk_);
};

TEST_F(DuplicateTest, DamagedFileIsReportedAndRepairedFromTheFileThatItHides) {
  AddFile(MakeDamagedBytes());
  world_.RunFor(1s);
  EXPECT_EQ(GetFindings(first_)[chunk_.id], kDamaged);
  EXPECT_EQ(Await(Verify(first_, chunk_)), kDamaged);
  EXPECT_EQ(Await(Repair(first_, chunk_, {})), kOk);
  EXPECT_THAT(first_.FindReplicaPath(chunk_), ::testing::EndsWith(".12.sealed"));
  EXPECT_TRUE(HasContent(first_, chunk_));
}

TEST_F(DuplicateTest, FetchMergesTheBlocksOfBothFiles) {
  AddFile(MakeDamagedBytes());
  ASSERT_OK(first_.disk->FlipBit(original_path_, kDataFileOffset + kBlockBytes));
  EXPECT_EQ(Await(Repair(second_, chunk_, {&first_})), kOk);
  EXPECT_TRUE(HasContent(second_, chunk_));
}

TEST_F(DuplicateTest, FetchSkipsAFileOfAnotherCluster) {
  const TestChunk other = WriteChunk({&third_}, {chunk_.id, MakeChunk(kChunkBytes).data});
  ASSERT_EQ(Await(Seal(third_, other)), kOk);
  AddFile(third_.disk->ReadFile(third_.FindReplicaPath(other)).value());
  EXPECT_EQ(Await(Repair(second_, chunk_, {&first_})), kOk);
  EXPECT_TRUE(HasContent(second_, chunk_));
}

TEST_F(DuplicateTest, IsRemovedOnlyAfterTheReplicaHasMatchedTheCommittedCrc) {
  const std::string path = AddFile(first_.disk->ReadFile(original_path_).value());
  world_.RunFor(1min);
  EXPECT_EQ(Await(Verify(first_, {chunk_.id, MakeChunk(kChunkBytes).data})), kDamaged);
  EXPECT_OK(first_.disk->ReadFile(original_path_));
  EXPECT_EQ(Await(Verify(first_, chunk_)), kOk);
  EXPECT_EQ(first_.FindReplicaPath(chunk_), path);
}

TEST_F(DuplicateTest, BytesOfALaterBackupOutlastAShorterReplica) {
  const TestChunk prefix = WriteChunk({&second_}, chunk_.GetPrefix(kBlockBytes));
  ASSERT_EQ(Await(Seal(second_, prefix)), kOk);
  const std::string path =
      AddFile(second_.disk->ReadFile(second_.FindReplicaPath(prefix)).value(), kBlockBytes);
  auto verification = MakeCommand<proto::VerifyReplicasRequest>(first_);
  *verification.add_chunks() = prefix.GetSummary();
  verification.mutable_chunks(0)->set_keeps_later_bytes(true);
  verification.set_bytes_per_second(100 * kMiB);
  ASSERT_EQ(Await(Call(kVerifyReplicasMethod, first_, verification))->header.outcomes(0), kOk);
  EXPECT_THAT(first_.disk->ListFiles(), ::testing::IsSupersetOf({path, original_path_}));

  auto request = MakeCommand<proto::DeleteReplicasRequest>(first_);
  auto& deletion = *request.add_deletions();
  deletion.set_chunk_id(chunk_.id);
  deletion.set_deletion_log_index(15);
  deletion.set_max_length(kBlockBytes);
  ASSERT_EQ(Await(Call(kDeleteReplicasMethod, first_, request))->header.outcomes(0), kOk);
  EXPECT_THAT(first_.disk->ListFiles(), ElementsAre("fence", "identity", original_path_));
  EXPECT_TRUE(HasContent(first_, chunk_));
}

TEST_F(DuplicateTest, DeletionWithALengthLimitKeepsAnOpenFileOfUnknownLength) {
  const std::vector<SimulatedInode::Faults> fault_cases = {
      {.is_unopenable = true}, {.unreadable_offset = 0, .unreadable_length = 2 * kChunkBytes}};
  for (const SimulatedInode::Faults& faults : fault_cases) {
    const TestChunk chunk = WriteChunk({&second_}, MakeChunk(kChunkBytes));
    const std::string path = second_.FindReplicaPath(chunk);
    ASSERT_OK(second_.disk->SetFileFaults(path, faults));
    auto request = MakeCommand<proto::DeleteReplicasRequest>(second_);
    auto& deletion = *request.add_deletions();
    deletion.set_chunk_id(chunk.id);
    deletion.set_deletion_log_index(15);
    deletion.set_max_length(kBlockBytes);

    ASSERT_EQ(Await(Call(kDeleteReplicasMethod, second_, request))->header.outcomes(0), kOk);
    EXPECT_OK(second_.disk->ReadFile(path));

    EXPECT_EQ(Await(Delete(second_, chunk)), kOk);
    EXPECT_THAT(second_.disk->ListFiles(), ElementsAre("fence", "identity"));
  }
}

TEST_F(DuplicateTest, IsDeletedWithTheReplica) {
  AddFile(MakeDamagedBytes());
  EXPECT_EQ(Await(Delete(first_, chunk_)), kOk);
  EXPECT_THAT(first_.disk->ListFiles(), ElementsAre("fence", "identity"));
}

}  // namespace
}  // namespace rackfs
