#include "client/transfer/upload.h"

#include <deque>

#include "client/testing.h"
#include "simulation/harness/simulated_transfer.h"

namespace rackfs {
namespace {

constexpr uint64_t kSegmentBytes = 100'000;
constexpr uint64_t kFileBytes = 4 * kSegmentBytes;

class UploadTest : public ClientCoreTest {
 protected:
  using Result = absl::StatusOr<FileInfo>;

  // The coroutines of the client refer to the members.
  ~UploadTest() override { world_.KillProcesses(); }

  // The read of the source at `pause_offset` takes `pause`.
  Promise<Result> StartUpload(uint64_t pause_offset = kToEndOfFile, Duration pause = 2min) {
    SimulatedUploadSource& source = sources_.emplace_back(
        file_, [=, this](uint64_t offset) { return Sleep(offset == pause_offset ? pause : 0s); });
    const TransferContext context = {
        executor_,
        {.report_progress =
             [this](const auto& progress) { resumed_bytes_ = progress.resumed_bytes; },
         .min_resumable_bytes = 1},
        {.worker_count = 1,
         .buffer_bytes = kSegmentBytes / 2,
         .min_segment_bytes = kSegmentBytes,
         .max_segment_bytes = kSegmentBytes}};
    Promise<Result> result = StartInBackground(
        UploadToNewFile(context, source, {.path = "/file", .overwrite = true}, "source"));
    world_.RunFor(2s);
    return result;
  }

  Task<> Sleep(Duration duration) { co_await core_.GetRuntime().Sleep(duration + read_latency_); }

  void RewriteSource() { file_ = {GenerateData(kFileBytes), file_.change_count + 1}; }

  // Damages the first block of every replica, and waits until the masters know.
  void LoseFirstBlock(const FileReference& file) {
    ASSERT_OK(RunTask(core_.Concatenate({{file, {0, 1000}}}, {.path = "/alias"})));
    world_.RunFor(25s);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      DamageByte("/alias", file_.content, 0, index);
    }
    ASSERT_TRUE(absl::IsDataLoss(RunTask(core_.ReadFile("/alias")).status()));
    world_.RunFor(10s);
  }

  FileReference GetStagingFile() {
    return FileReference::FromId(RunTask(core_.ListUploads()).value().entries.at(0).file.file_id);
  }

  SimulatedExecutor executor_{core_};
  SimulatedSourceFile file_{GenerateData(kFileBytes)};
  std::deque<SimulatedUploadSource> sources_;
  Duration read_latency_ = 0s;
  uint64_t resumed_bytes_ = 0;
};

TEST_F(UploadTest, PausedUploadDoesNotChangeTheFileThatItsRepetitionHasPublished) {
  const Buffer expected = file_.content;
  const auto paused = StartUpload(/*pause_offset=*/kSegmentBytes);
  ASSERT_OK(WaitForResult(StartUpload()));
  EXPECT_EQ(resumed_bytes_, kSegmentBytes);

  RewriteSource();
  // Each buffer is committed before the next one is read.
  read_latency_ = 2s;

  EXPECT_FALSE(WaitForResult(paused).ok());
  ExpectContent("/file", expected.GetView());
  EXPECT_TRUE(RunTask(core_.ListUploads()).value().entries.empty());
}

TEST_F(UploadTest, OnlyOneOfTwoOverlappingUploadsPublishes) {
  const auto first = StartUpload(/*pause_offset=*/kSegmentBytes, 10s);
  const auto second = StartUpload(/*pause_offset=*/2 * kSegmentBytes, 20s);

  const absl::Status first_status = WaitForResult(first).status();
  const absl::Status second_status = WaitForResult(second).status();

  EXPECT_NE(first_status.ok(), second_status.ok());
  EXPECT_TRUE(IsRetryable(first_status.ok() ? second_status : first_status));
  ExpectContent("/file", file_.content.GetView());
}

TEST_F(UploadTest, RangeThatIsLostDuringTheUploadIsWrittenAgain) {
  const auto upload = StartUpload(/*pause_offset=*/kSegmentBytes);
  LoseFirstBlock(GetStagingFile());

  ASSERT_OK(WaitForResult(upload));

  ExpectContent("/file", file_.content.GetView());
}

TEST_F(UploadTest, StagedDataThatIsLostIsNotPublished) {
  const auto writer = core_.CreateFile({.path = "/file"});
  ASSERT_OK(RunTask(writer->Write(file_.content)));
  ASSERT_OK(RunTask(writer->Flush()));
  const FileReference staged = GetStagingFile();
  LoseFirstBlock(staged);

  EXPECT_TRUE(absl::IsDataLoss(
      RunTask(core_.PublishStagingFile(staged.file_id, kFileBytes, {.path = "/file"})).status()));
  EXPECT_TRUE(absl::IsDataLoss(
      RunTask(core_.Concatenate({{staged}}, {.path = "/file"}, {staged.file_id})).status()));
  EXPECT_TRUE(IsRetryable(RunTask(writer->Close({})).status()));
  EXPECT_TRUE(absl::IsNotFound(RunTask(core_.GetFileInfo("/file")).status()));
}

TEST_F(UploadTest, ChecksumOfALostFileIsAnError) {
  ASSERT_OK(WaitForResult(StartUpload()));
  LoseFirstBlock("/file");

  EXPECT_TRUE(absl::IsDataLoss(RunTask(core_.ComputeChecksum("/file")).status()));
}

TEST_F(UploadTest, UploadThatFindsTheClusterFullFreesItsSpace) {
  const auto upload = StartUpload(/*pause_offset=*/kSegmentBytes);
  for (const ServerNode& node : cluster_.GetNodes()) {
    if (!node.is_master) node.disks.front()->GetConditions().is_full = true;
  }

  EXPECT_EQ(GetReason(WaitForResult(upload).status()), ErrorReason::kNoSpace);

  EXPECT_TRUE(RunTask(core_.ListUploads()).value().entries.empty());
}

}  // namespace
}  // namespace rackfs
