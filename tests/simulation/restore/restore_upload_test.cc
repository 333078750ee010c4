// Restored masters list staged data that the lost history has deleted.

#include <array>

#include "runtime/synchronization.h"
#include "simulation/harness/simulated_transfer.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

class RestoredUploadTest : public RestoreTest {
 protected:
  void SetUp() override {
    options_.rack_count = 4;
    options_.chunkservers_per_rack = 1;
    options_.master.control.dead_timeout = 30min;
    StartCluster(1);
  }

  // The upload is interrupted at `stop_offset`, if that is within the source.
  absl::Status UploadSource(uint64_t stop_offset = kToEndOfFile) {
    const ClientNode client = cluster_->StartClient("uploader");
    Runtime& runtime = client.process->GetRuntime();
    const SimulatedSourceFile file{content_};
    SimulatedUploadSource source(
        file, [&](uint64_t offset) { return Sleep(runtime, offset == stop_offset ? 1h : 0h); });
    SimulatedExecutor executor(*client.core);
    const TransferContext context = {executor,
                                     {.min_resumable_bytes = 1},
                                     {.worker_count = 1,
                                      .buffer_bytes = kMiB / 2,
                                      .min_segment_bytes = kMiB / 2,
                                      .max_segment_bytes = kMiB / 2}};
    const auto result =
        StartTask(runtime, UploadToNewFile(context, source, {.path = "/upload"}, "source"));
    absl::Status status = absl::CancelledError("the upload was interrupted");
    if (GetWorld().RunUntil([&] { return result.IsSet(); }, 2min))
      status = client.RunTask(result.TakeValue()).value_or(status).status();
    client.process->Kill();
    return status;
  }

  static Task<> Sleep(Runtime& runtime, Duration duration) { co_await runtime.Sleep(duration); }

  // Creates a backup with half of an upload.
  void BackUpUpload(bool is_deleted) {
    ASSERT_TRUE(absl::IsCancelled(UploadSource(/*stop_offset=*/kMiB / 2)));
    staged_ = client_.RunTask(client_.core->ListUploads()).value().entries.at(0).file;
    const FileLayout layout = client_.RunTask(client_.core->LocateFile(GetStaged())).value();
    const ExtentInfo& extent = layout.extents.at(0);
    chunk_id_ = extent.chunk_id;
    for (const ReplicaInfo& replica : extent.replicas)
      holders_.push_back(&cluster_->GetNode(replica.server_name));
    CreateBackup();
    if (is_deleted) DeleteUpload();
  }

  void DeleteUpload() {
    ASSERT_OK(client_.RunTask(client_.core->DiscardStagingFiles({staged_.file_id})));
    // Replaces the hold of the first backup.
    CreateBackup("later");
    GetWorld().RunFor(1min);
    for (const std::string& replica : ListReplicas(holders_))
      ASSERT_EQ(replica.find(absl::StrFormat("%016x", chunk_id_)), std::string::npos);
  }

  // Restores that backup while one holder of a deleted half is off, or all holders of another one.
  void RestoreUpload(bool is_deleted) {
    ASSERT_NO_FATAL_FAILURE(BackUpUpload(is_deleted));
    CutPower(is_deleted ? Nodes{holders_.front()} : holders_);
    RestoreBackup();
    ASSERT_OK(is_deleted ? AcceptOlderRestore() : AcceptWithoutQuorum());
    GetWorld().RunFor(20s);
  }

  FileReference GetStaged() const { return FileReference::FromId(staged_.file_id); }

  Task<absl::StatusOr<FileInfo>> PublishStaged() const {
    return client_.core->PublishStagingFile(staged_.file_id, staged_.size, {.path = "/upload"});
  }

  FileInfo staged_;
  uint64_t chunk_id_ = 0;
  Nodes holders_;
};

TEST_F(RestoredUploadTest, ResumptionSendsRangesThatOnlyASilentServerMayHold) {
  ASSERT_NO_FATAL_FAILURE(RestoreUpload(/*is_deleted=*/true));

  ASSERT_OK(UploadSource());

  EXPECT_TRUE(ReadText("/upload") == content_.GetView());
}

TEST_F(RestoredUploadTest, RangeThatOnlyASilentServerMayHoldIsNotPublished) {
  ASSERT_NO_FATAL_FAILURE(RestoreUpload(/*is_deleted=*/true));

  EXPECT_TRUE(absl::IsUnavailable(client_.RunTask(PublishStaged()).status()));
  EXPECT_FALSE(client_.RunTask(client_.core->Concatenate({{GetStaged()}}, {.path = "/copy"})).ok());
  EXPECT_FALSE(client_.RunTask(client_.core->ComputeChecksum(GetStaged())).ok());

  StartNodes({holders_.front()});
  EXPECT_TRUE(absl::IsDataLoss(client_.RunTask(PublishStaged()).status()));
}

TEST_F(RestoredUploadTest, PublicationThatBeginsDuringTheFreezeFindsTheDeletion) {
  ASSERT_NO_FATAL_FAILURE(BackUpUpload(/*is_deleted=*/true));
  RestoreBackup();
  const auto result = StartTask(client_.process->GetRuntime(), PublishStaged());
  GetWorld().RunFor(5s);

  ASSERT_OK(AcceptOlderRestore());

  EXPECT_TRUE(absl::IsDataLoss(client_.RunTask(result.TakeValue()).value_or(FileInfo()).status()));
}

TEST_F(RestoredUploadTest, PublicationThatWasCheckedBeforeTheRestoreIsRefused) {
  ASSERT_NO_FATAL_FAILURE(BackUpUpload(/*is_deleted=*/false));
  const ClientNode client = cluster_->StartClient("publisher", 1h);
  Runtime& runtime = client.process->GetRuntime();
  const auto count_sessions = [&] {
    return cluster_->FindLeader()->master->GetState()->ListSessionIds().size();
  };
  const size_t session_count = count_sessions();
  const std::array results = {
      StartTask(runtime, client.core->PublishStagingFile(staged_.file_id, staged_.size,
                                                         {.path = "/upload"})),
      StartTask(runtime,
                client.core->Concatenate({{GetStaged()}}, {.path = "/copy"}, {staged_.file_id}))};
  // The client opens its session after the checks.
  ASSERT_TRUE(GetWorld().RunUntil([&] { return count_sessions() > session_count; }, 1min));
  client.process->Pause();
  ASSERT_NO_FATAL_FAILURE(DeleteUpload());
  RestoreBackup();
  ASSERT_OK(AcceptOlderRestore());

  client.process->Resume();

  for (const auto& result : results) {
    const absl::Status status = client.RunTask(result.TakeValue()).value_or(FileInfo()).status();
    EXPECT_TRUE(absl::IsUnavailable(status) || absl::IsDataLoss(status)) << status;
  }
}

TEST_F(RestoredUploadTest, PublicationWaitsForASilentServerThatHoldsTheRange) {
  ASSERT_NO_FATAL_FAILURE(RestoreUpload(/*is_deleted=*/false));
  const auto result = StartTask(client_.process->GetRuntime(), PublishStaged());
  GetWorld().RunFor(20s);
  EXPECT_FALSE(result.IsSet());

  StartNodes({holders_.front()});

  EXPECT_OK(client_.RunTask(result.TakeValue()).value_or(absl::UnknownError("no result")));
  EXPECT_TRUE(ReadText("/upload") == content_.GetView().substr(0, staged_.size));
}

}  // namespace
}  // namespace rackfs
