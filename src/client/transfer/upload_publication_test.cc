// What an upload or a writer may publish or acknowledge after others have acted.

#include "client/testing.h"
#include "client/transfer/upload.h"
#include "simulation/harness/simulated_transfer.h"

namespace rackfs {
namespace {

// Like BlockingExecutor, it stops waiting for an operation at a stop request.
class StoppableExecutor final : public TransferExecutor {
 public:
  StoppableExecutor(ClientCore& core, std::stop_token stop_token)
      : executor_(core), stop_token_(std::move(stop_token)) {}

  ClientCore& GetCore() override { return executor_.GetCore(); }
  Task<> RunCleanup(Task<absl::Status> operation) override {
    return executor_.RunCleanup(std::move(operation));
  }
  Task<> RunWorkers(size_t max_count, std::function<Task<>()> run_worker) override {
    return executor_.RunWorkers(max_count, std::move(run_worker));
  }

 private:
  Task<absl::Status> SpawnTask(Task<absl::Status> task, std::shared_ptr<void> owner) override {
    return WaitUnlessStopped(StartTask(
        GetCore().GetRuntime(), executor_.StartOperation(std::move(task), std::move(owner))));
  }
  std::shared_ptr<void> CreateOwner(std::shared_ptr<void> object) override { return object; }

  Task<absl::Status> WaitUnlessStopped(Promise<absl::Status> result) {
    while (!stop_token_.stop_requested()) {
      const auto status = co_await result.TakeValue(GetCore().GetRuntime().GetTime() + 10ms);
      if (status) co_return *status;
    }
    co_return absl::CancelledError("the transfer was stopped");
  }

  SimulatedExecutor executor_;
  std::stop_token stop_token_;
};

class UploadPublicationTest : public ClientCoreTest {
 protected:
  // The coroutines of the client refer to the members.
  ~UploadPublicationTest() override { world_.KillProcesses(); }

  void SetDisksStalled(bool is_stalled) {
    for (ServerNode& node : cluster_.GetNodes()) {
      if (!node.is_master) node.disks.front()->GetConditions().is_stalled = is_stalled;
    }
  }

  // Returns once the upload has read its source and waits for the disks.
  Promise<absl::StatusOr<FileInfo>> StartStalledUpload(size_t size) {
    file_.content = GenerateData(size);
    SetDisksStalled(true);
    auto result = StartInBackground(
        UploadToNewFile({executor_, {.stop_token = stop_source_.get_token()}},
                        source_.emplace(file_), {.path = "/file", .overwrite = true}, ""));
    world_.RunFor(500ms);
    return result;
  }

  // Returns once the writer has committed without a flush.
  void WriteInBackground(StreamWriter& writer) {
    ASSERT_OK(RunTask(writer.Write(GenerateData(100))));
    world_.RunFor(2s);
  }

  std::stop_source stop_source_;
  StoppableExecutor executor_{core_, stop_source_.get_token()};
  SimulatedSourceFile file_;
  std::optional<SimulatedUploadSource> source_;
};

TEST_F(UploadPublicationTest, DelayedUploadDoesNotReplaceANewerFile) {
  for (const size_t size : {size_t{100}, size_t{kMiB}}) {
    const Buffer expected = WriteRandomFile("/newer", 100);
    const auto upload = StartStalledUpload(size);
    ASSERT_OK(RunTask(core_.Rename("/newer", "/file", {.overwrite = true})));
    SetDisksStalled(false);

    EXPECT_EQ(GetReason(WaitForResult(upload).status()), ErrorReason::kFileChanged);
    ExpectContent("/file", expected.GetView());
  }
}

TEST_F(UploadPublicationTest, DelayedUploadDoesNotRecreateARemovedPath) {
  for (const size_t size : {size_t{100}, size_t{kMiB}}) {
    const auto upload = StartStalledUpload(size);
    ASSERT_OK(RunTask(core_.OpenOrCreateFile("/file")));
    ASSERT_OK(RunTask(core_.Remove("/file", {.purge = true})));
    SetDisksStalled(false);

    EXPECT_EQ(GetReason(WaitForResult(upload).status()), ErrorReason::kFileChanged);
    EXPECT_TRUE(absl::IsNotFound(RunTask(core_.GetFileInfo("/file")).status()));
  }
}

class StoppedUploadTest : public UploadPublicationTest,
                          public testing::WithParamInterface<size_t> {};

TEST_P(StoppedUploadTest, IsNotPublishedLater) {
  const auto upload = StartStalledUpload(GetParam());
  stop_source_.request_stop();
  EXPECT_TRUE(absl::IsCancelled(WaitForResult(upload).status()));

  SetDisksStalled(false);
  world_.RunFor(30s);

  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.GetFileInfo("/file")).status()));
}

INSTANTIATE_TEST_SUITE_P(FileSizes, StoppedUploadTest, testing::Values(100, kMiB, 10 * kMiB));

TEST_F(UploadPublicationTest, AppenderDoesNotAcknowledgeTruncatedBytes) {
  ASSERT_OK_AND_ASSIGN(const auto writer, RunTask(core_.OpenAppender("/file")));
  WriteInBackground(*writer);
  ASSERT_OK(RunTask(writer->Flush()));
  WriteInBackground(*writer);
  ASSERT_OK(RunTask(core_.Truncate("/file", 0)));

  EXPECT_EQ(GetReason(RunTask(writer->Close({})).status()), ErrorReason::kFileChanged);
}

TEST_F(UploadPublicationTest, WriterDoesNotAcknowledgeTheBytesOfARemovedFile) {
  for (const bool purge : {false, true}) {
    WriteRandomFile("/file", 100);
    const auto writer = core_.OpenWriterAt("/file", 0);
    WriteInBackground(*writer);
    ASSERT_OK(RunTask(core_.Remove("/file", {.purge = purge})));

    EXPECT_TRUE(absl::IsNotFound(RunTask(writer->Close({})).status()));
  }
}

TEST_F(UploadPublicationTest, FlushCommitsAfterARefusedPublication) {
  const std::shared_ptr<StreamWriter> writer = core_.CreateFile({.path = "/file"});
  ASSERT_OK(RunTask(writer->Write(GenerateData(100))));
  const auto refusal = RunTask(writer->PublishFile({.path = "/file", .expected_file_id = 1}));
  ASSERT_EQ(GetReason(refusal.status()), ErrorReason::kFileChanged);

  ASSERT_OK_AND_ASSIGN(const FileInfo staging_file, RunTask(writer->Flush()));

  EXPECT_EQ(staging_file.size, 100);
  EXPECT_EQ(RunTask(writer->Close({})).value().size, 100);
}

TEST_F(UploadPublicationTest, FlushFailsIfTheStagingFileWasDiscarded) {
  const auto writer = core_.CreateFile({.path = "/file"});
  WriteInBackground(*writer);
  const FileId file_id = RunTask(core_.ListUploads()).value().entries.at(0).file.file_id;
  ASSERT_OK(RunTask(core_.DiscardStagingFiles({file_id})));

  EXPECT_TRUE(IsRetryable(RunTask(writer->Flush()).status()));
}

TEST_F(UploadPublicationTest, ErrorOfAFlushWithoutDataIsFinal) {
  const auto writer = core_.OpenWriterAt("/file", 0);
  ASSERT_FALSE(RunTask(writer->Flush()).ok());
  WriteRandomFile("/file", 100);

  EXPECT_FALSE(RunTask(writer->Close({})).ok());
}

}  // namespace
}  // namespace rackfs
