#include <set>

#include "client/memory_budget.h"
#include "client/testing.h"

namespace rackfs {
namespace {

using FileStreamWriterTest = ClientCoreTest;

TEST_F(FileStreamWriterTest, SizesAroundBlockChunkAndCommitBoundariesRoundTrip) {
  for (const uint64_t boundary : {uint64_t{1}, kBlockBytes, kMiB, 8 * kMiB}) {
    for (const uint64_t size : {boundary - 1, boundary, boundary + 1}) {
      const std::string path = absl::StrFormat("/file%d", size);
      ExpectContent(path, WriteRandomFile(path, size).GetView());
    }
  }
}

TEST_F(FileStreamWriterTest, WritesOfMixedSizesKeepTheirOrder) {
  const auto writer = core_.CreateFile({.path = "/file"});
  std::string expected;
  for (const size_t size : {1, 300'000, 5, 200'000, 0, 3'000'000, 255'000, 255'000, 700'000, 7}) {
    const Buffer data = GenerateData(size);
    expected += data.GetView();
    StartInBackground(writer->Write(data));
  }

  ASSERT_OK_AND_ASSIGN(const FileInfo file, RunTask(writer->Close({{"key", "value"}})));

  EXPECT_EQ(file.attributes.at("key"), "value");
  ExpectContent("/file", expected);
  EXPECT_TRUE(absl::IsFailedPrecondition(RunTask(writer->Write(GenerateData(1)))));
}

TEST_F(FileStreamWriterTest, NewFileIsHiddenUntilCloseAndDiscardedWithItsWriter) {
  auto writer = core_.CreateFile({.path = "/file"});
  ASSERT_OK(RunTask(writer->Write(GenerateData(3 * kMiB))));
  ASSERT_OK_AND_ASSIGN(const FileInfo staging_file, RunTask(writer->Flush()));
  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.GetFileInfo("/file")).status()));

  writer.reset();
  world_.RunFor(1s);

  EXPECT_TRUE(absl::IsNotFound(
      RunTask(core_.GetFileInfo(FileReference::FromId(staging_file.file_id))).status()));
}

TEST_F(FileStreamWriterTest, ExistingFileIsReplacedOnlyOnRequest) {
  const Buffer original = WriteRandomFile("/file", 100);
  for (const uint64_t size : {uint64_t{10}, 70 * kMiB}) {
    EXPECT_TRUE(absl::IsAlreadyExists(
        RunTask(core_.WriteFile({.path = "/file"}, Buffer::AllocateZeroed(size))).status()));
  }
  ExpectContent("/file", original.GetView());

  const Buffer replacement = GenerateData(100);
  ASSERT_OK(RunTask(core_.WriteFile({.path = "/file", .overwrite = true}, replacement)));
  ExpectContent("/file", replacement.GetView());
}

TEST_F(FileStreamWriterTest, IdleWritersDoNotExhaustTheOpenChunksOfTheSession) {
  constexpr int kWriterCount = 4200;
  constexpr int kBatchSize = 100;
  const auto format_record = [](int index) { return absl::StrFormat("record %d;", index); };
  std::vector<std::shared_ptr<StreamWriter>> writers;
  const TimePoint start_time = world_.GetTime();
  for (int index = 0; index < 2 * kWriterCount; index += kBatchSize) {
    std::vector<Promise<absl::StatusOr<FileInfo>>> flushes;
    for (int record_index = index; record_index < index + kBatchSize; ++record_index) {
      if (record_index < kWriterCount) {
        writers.push_back(core_.CreateFile({.path = absl::StrFormat("/file%d", record_index)}));
      }
      StreamWriter& writer = *writers[record_index % kWriterCount];
      ASSERT_OK(RunTask(writer.Write(Buffer::CopyFrom(format_record(record_index)))));
      flushes.push_back(StartInBackground(writer.Flush()));
    }
    for (const auto& flush : flushes) ASSERT_OK(WaitForResult(flush));
  }
  // The masters have not sealed any chunk for idleness yet.
  EXPECT_LT(GetSecondsSince(start_time), 30);

  for (int index = 0; index < kWriterCount; index += kBatchSize - 1) {
    ASSERT_OK(RunTask(writers[index]->Close({})));
    ExpectContent(absl::StrFormat("/file%d", index),
                  format_record(index) + format_record(index + kWriterCount));
  }
}

TEST_F(LargeChunkTest, WritersShareTheOpenChunksThatTheQuotaAllows) {
  ASSERT_OK_AND_ASSIGN(const AccessKey key, RunTask(core_.CreateTeam("team")));
  ASSERT_OK(RunTask(core_.SetQuota("team", {.max_bytes = kGiB})));
  const ClientNode client = cluster_.StartClient("member", 60s, {key.access_key, key.secret_key});
  std::vector<std::shared_ptr<StreamWriter>> writers;
  for (int index = 0; index < 2500; ++index) {
    writers.push_back(client.core->CreateFile({.path = absl::StrFormat("/team/file%d", index)}));
    ASSERT_OK(client.RunTask(writers.back()->Write(GenerateData(10))));
  }
  // All background commits begin together.
  world_.RunFor(5s);

  for (const auto& writer : writers) ASSERT_OK(client.RunTask(writer->Flush()));
}

class ConditionalWriterTest : public FileStreamWriterTest {
 protected:
  // Starts a writer whose condition is false, and gives it `content_`.
  void SetUp() override {
    WriteRandomFile("/file", 10);
    current_target_.expected_file_id = RunTask(core_.GetFileInfo("/file")).value().file_id;
    writer_ = core_.CreateFile(stale_target_);
    ASSERT_OK(RunTask(writer_->Write(content_)));
  }

  ErrorReason PublishStaleTarget() {
    return GetReason(RunTask(writer_->PublishFile(stale_target_)).status());
  }

  const PublishOptions stale_target_ = {.path = "/file", .overwrite = true, .expected_file_id = 0};
  PublishOptions current_target_ = stale_target_;
  const Buffer content_ = GenerateData(100);
  std::shared_ptr<StreamWriter> writer_;
};

TEST_F(ConditionalWriterTest, PublicationCanBeRepeatedAfterABackgroundCommit) {
  world_.RunFor(2s);

  EXPECT_EQ(PublishStaleTarget(), ErrorReason::kFileChanged);
  ASSERT_OK(RunTask(writer_->PublishFile(current_target_)));
  ExpectContent("/file", content_.GetView());
}

TEST_F(ConditionalWriterTest, FalseConditionIsReportedOnceIfTheContentCannotBeKept) {
  ASSERT_OK(RunTask(core_.Remove("/file", {})));
  ASSERT_OK(RunTask(core_.CreateDirectory("/file/child", {.create_parents = true})));
  world_.RunFor(2s);

  EXPECT_EQ(PublishStaleTarget(), ErrorReason::kFileChanged);
  EXPECT_TRUE(absl::IsFailedPrecondition(RunTask(writer_->PublishFile(stale_target_)).status()));
}

TEST_F(ConditionalWriterTest, WriteReportsTheFalseConditionAndEndsTheWriter) {
  world_.RunFor(2s);

  EXPECT_EQ(GetReason(RunTask(writer_->Write(content_))), ErrorReason::kFileChanged);
  EXPECT_TRUE(absl::IsFailedPrecondition(RunTask(writer_->PublishFile(current_target_)).status()));
}

TEST_F(FileStreamWriterTest, RefusedPublicationsReleaseTheirMemoryAndKeepTheirContent) {
  WriteRandomFile("/file", 10);
  const Buffer content = GenerateData(3 * kMiB);
  std::vector<std::shared_ptr<StreamWriter>> writers;
  while (writers.size() * content.size() <= GetBaseMemoryBytes(ClientConfig().memory_bytes) / 2) {
    // The masters would refuse these options, which PublishFile() replaces.
    const auto writer = writers.emplace_back(core_.CreateFile({.path = "/file"}));
    ASSERT_OK(RunTask(writer->Write(content)));
    const auto refusal =
        RunTask(writer->PublishFile({.path = "/file", .overwrite = true, .expected_file_id = 0}));
    ASSERT_EQ(GetReason(refusal.status()), ErrorReason::kFileChanged);
    world_.RunFor(100ms);
  }

  for (const auto& writer : writers) {
    ASSERT_OK(RunTask(writer->PublishFile({.path = "/file", .overwrite = true})));
    if (writer == writers.front()) ExpectContent("/file", content.GetView());
  }
}

TEST_F(FileStreamWriterTest, RefusedPublicationReplacesTheInitialPath) {
  WriteRandomFile("/file", 10);
  const Buffer content = GenerateData(1000);
  const auto writer = core_.CreateFile({.path = ""});
  ASSERT_OK(RunTask(writer->Write(content)));
  const auto refusal =
      RunTask(writer->PublishFile({.path = "/file", .overwrite = true, .expected_file_id = 0}));
  ASSERT_EQ(GetReason(refusal.status()), ErrorReason::kFileChanged);
  world_.RunFor(2s);

  ASSERT_OK(RunTask(writer->PublishFile({.path = "/file", .overwrite = true})));
  ExpectContent("/file", content.GetView());
}

TEST_F(FileStreamWriterTest, RefusedContentOutlastsADirectoryAtItsPath) {
  WriteRandomFile("/file", 10);
  const Buffer content = GenerateData(1000);
  const auto writer = core_.CreateFile({.path = "/file", .overwrite = true});
  ASSERT_OK(RunTask(writer->Write(content)));
  const auto refusal =
      RunTask(writer->PublishFile({.path = "/file", .overwrite = true, .expected_file_id = 0}));
  ASSERT_EQ(GetReason(refusal.status()), ErrorReason::kFileChanged);
  ASSERT_OK(RunTask(core_.Remove("/file")));
  ASSERT_OK(RunTask(core_.CreateDirectory("/file")));
  world_.RunFor(2s);

  ASSERT_OK(RunTask(writer->PublishFile({.path = "/other"})));
  ExpectContent("/other", content.GetView());
}

TEST_F(FileStreamWriterTest, RepeatedPublicationNeedsOnlyTheQuotaOfItsResult) {
  ASSERT_OK(RunTask(core_.CreateTeam("team")));
  ASSERT_OK(RunTask(core_.SetQuota("team", {.max_bytes = 1500})));
  WriteRandomFile("/team/file", 1000);
  const Buffer content = GenerateData(1000);
  const auto publish_after_refusal = [&](const std::string& path) {
    const auto writer = core_.CreateFile({.path = "/team/file", .overwrite = true});
    EXPECT_OK(RunTask(writer->Write(content)));
    const auto refusal = RunTask(
        writer->PublishFile({.path = "/team/file", .overwrite = true, .expected_file_id = 0}));
    EXPECT_EQ(GetReason(refusal.status()), ErrorReason::kFileChanged);
    world_.RunFor(2s);
    return RunTask(writer->PublishFile({.path = path, .overwrite = true})).status();
  };

  EXPECT_EQ(GetReason(publish_after_refusal("/team/other")), ErrorReason::kQuotaExceeded);
  ASSERT_OK(publish_after_refusal("/team/file"));
  ExpectContent("/team/file", content.GetView());
}

TEST_F(FileStreamWriterTest, RepeatedPublicationIsChargedToTheTeamOfItsPath) {
  for (const char* team : {"first", "full", "last"}) ASSERT_OK(RunTask(core_.CreateTeam(team)));
  ASSERT_OK(RunTask(core_.SetQuota("full", {.max_bytes = 999})));
  const auto publish_after_refusal = [&](const std::string& path) {
    const auto writer = core_.CreateFile({.path = ""});
    EXPECT_OK(RunTask(writer->Write(GenerateData(1000))));
    const auto refusal = RunTask(
        writer->PublishFile({.path = "/first/file", .overwrite = true, .expected_file_id = 1}));
    EXPECT_EQ(GetReason(refusal.status()), ErrorReason::kFileChanged);
    world_.RunFor(2s);
    return RunTask(writer->PublishFile({.path = path})).status();
  };

  EXPECT_EQ(GetReason(publish_after_refusal("/full/file")), ErrorReason::kQuotaExceeded);
  ASSERT_OK(publish_after_refusal("/last/file"));

  EXPECT_EQ(RunTask(core_.ListTeams("first")).value().at(0).trash_bytes, 0U);
  EXPECT_EQ(RunTask(core_.ListTeams("last")).value().at(0).used_bytes, 1000U);
}

TEST_F(FileStreamWriterTest, SmallFilesShareAChunk) {
  std::set<ChunkId> chunk_ids;
  for (int index = 0; index < 20; ++index) {
    const std::string path = absl::StrFormat("/file%d", index);
    WriteRandomFile(path, 1000);
    chunk_ids.insert(LocateExtents(path).at(0).chunk_id);
  }
  EXPECT_EQ(chunk_ids.size(), 1);
}

TEST_F(FileStreamWriterTest, FlushedAppendsMergeIntoOneExtent) {
  ASSERT_OK_AND_ASSIGN(const auto writer, RunTask(core_.OpenAppender("/log")));
  std::string expected;
  for (int count = 0; count < 10; ++count) {
    const Buffer data = GenerateData(kBlockBytes + 1);
    expected += data.GetView();
    ASSERT_OK(RunTask(writer->Write(data)));
    ASSERT_OK(RunTask(writer->Flush()));
    ExpectContent("/log", expected);
  }
  EXPECT_EQ(LocateExtents("/log").size(), 1);
}

TEST_F(FileStreamWriterTest, AppenderFailsIfAnotherWriterChangesTheFile) {
  ASSERT_OK_AND_ASSIGN(const auto writer, RunTask(core_.OpenAppender("/log")));
  ASSERT_OK(RunTask(writer->Flush()));
  ASSERT_OK(RunTask(core_.AppendRecord("/log", Buffer::CopyFrom("record"))));
  ASSERT_OK(RunTask(writer->Write(GenerateData(10))));

  EXPECT_EQ(GetReason(RunTask(writer->Flush()).status()), ErrorReason::kFileChanged);
  ExpectContent("/log", "record");
}

TEST_F(FileStreamWriterTest, AppenderFailsIfAnotherWriterCreatesTheFile) {
  ASSERT_OK_AND_ASSIGN(const auto writer, RunTask(core_.OpenAppender("/log")));
  const Buffer content = WriteRandomFile("/log", 10);
  ASSERT_OK(RunTask(writer->Write(GenerateData(10))));

  EXPECT_EQ(GetReason(RunTask(writer->Flush()).status()), ErrorReason::kFileChanged);
  ExpectContent("/log", content.GetView());
}

TEST_F(FileStreamWriterTest, RetryableFailureOfAnAppenderCreatesNoFile) {
  for (const char* rack : {"rack0", "rack1", "rack2"}) {
    FailChunkservers(rack, &SimulatedHost::KillProcesses);
  }
  ASSERT_OK_AND_ASSIGN(const auto writer, RunTask(core_.OpenAppender("/log")));
  ASSERT_OK(RunTask(writer->Write(GenerateData(10))));

  EXPECT_TRUE(IsRetryable(RunTask(writer->Flush()).status()));
  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.GetFileInfo("/log")).status()));
}

TEST_F(FileStreamWriterTest, UploadWhoseSessionExpiresBeforePublicationIsRetryable) {
  const std::shared_ptr<StreamWriter> writer = core_.CreateFile({.path = "/file"});
  ASSERT_OK(RunTask(writer->Write(GenerateData(10))));
  ASSERT_OK(RunTask(writer->Flush()));
  client_.process->Pause();
  world_.RunFor(2 * cluster_.GetOptions().master.session_timeout);
  client_.process->Resume();
  world_.RunFor(10s);

  const absl::Status status = RunTask(writer->Close({})).status();
  EXPECT_TRUE(IsRetryable(status)) << status;
}

TEST_F(FileStreamWriterTest, AtomicWriteMayTakeLongerThanTheChunkIdleTimeout) {
  WriteRandomFile("/file", 1);
  GetClientInterface().egress.bytes_per_second = 1'000'000;
  const Buffer data = GenerateData(40 * kMiB);
  const TimePoint start_time = world_.GetTime();

  ASSERT_OK(RunTask(core_.WriteAt("/file", 0, data)));

  EXPECT_GT(GetSecondsSince(start_time),
            2 * ToSeconds(cluster_.GetOptions().master.chunk_idle_timeout));
  ExpectContent("/file", data.GetView());
}

TEST_F(FileStreamWriterTest, AppendThatFailsPartWayIsNotRetryable) {
  ASSERT_OK_AND_ASSIGN(const auto partial_writer, RunTask(core_.OpenAppender("/partial")));
  ASSERT_OK_AND_ASSIGN(const auto flushed_writer, RunTask(core_.OpenAppender("/flushed")));
  ASSERT_OK(RunTask(partial_writer->Write(GenerateData(100))));
  ASSERT_OK(RunTask(flushed_writer->Write(GenerateData(100))));
  world_.RunFor(2s);
  ASSERT_OK(RunTask(flushed_writer->Flush()));
  for (const char* rack : {"rack0", "rack1", "rack2"}) {
    FailChunkservers(rack, &SimulatedHost::KillProcesses);
  }

  ASSERT_OK(RunTask(partial_writer->Write(GenerateData(100))));
  ASSERT_OK(RunTask(flushed_writer->Write(GenerateData(100))));

  EXPECT_TRUE(absl::IsAborted(RunTask(partial_writer->Flush()).status()));
  const absl::Status status = RunTask(flushed_writer->Flush()).status();
  EXPECT_TRUE(IsRetryable(status)) << status;
  EXPECT_EQ(GetReason(status), ErrorReason::kTooFewRacks) << status;
  EXPECT_EQ(RunTask(core_.GetFileInfo("/flushed"))->size, 100);
}

TEST_F(FileStreamWriterTest, IdleWritersDoNotKeepTheMemoryBudget) {
  const Buffer data = GenerateData(kMiB);
  std::vector<std::shared_ptr<StreamWriter>> writers;
  for (int index = 0; index < 150; ++index) {
    writers.push_back(core_.CreateFile({.path = absl::StrFormat("/file%d", index)}));
    ASSERT_OK(RunTask(writers.back()->Write(data)));
  }
  for (const auto& writer : writers) ASSERT_OK(RunTask(writer->Close({})));
  ExpectContent("/file0", data.GetView());
}

TEST_F(FileStreamWriterTest, WriteAtReplacesARangeAndLeavesAHole) {
  WriteRandomFile("/file", 0);
  ASSERT_OK(RunTask(core_.WriteAt("/file", 2, Buffer::CopyFrom("abcd"))));
  const auto writer = core_.OpenWriterAt("/file", 3);
  ASSERT_OK(RunTask(writer->Write(Buffer::CopyFrom("XY"))));
  ASSERT_OK(RunTask(writer->Close({})));

  ExpectContent("/file", std::string("\0\0aXYd", 6));
  EXPECT_TRUE(absl::IsInvalidArgument(
      RunTask(core_.WriteAt("/file", 0, Buffer::Allocate(kMaxAtomicWriteBytes + 1))).status()));
}

TEST_F(LargeChunkTest, FastSourceIsStripedOverSeveralChunksInLargeExtents) {
  const Buffer data = WriteRandomFile("/file", 100 * kMiB);

  const std::vector<ExtentInfo> extents = LocateExtents("/file");

  ASSERT_GE(extents.size(), 3);
  for (size_t index = 0; index + 1 < extents.size(); ++index) {
    EXPECT_GE(extents[index].length, 32 * kMiB);
  }
  ExpectContent("/file", data.GetView());
}

}  // namespace
}  // namespace rackfs
