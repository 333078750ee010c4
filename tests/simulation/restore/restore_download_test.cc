#include "runtime/synchronization.h"
#include "simulation/harness/simulated_transfer.h"
#include "simulation/restore/restore_fixture.h"

namespace rackfs {
namespace {

// The parameter is whether the file grows again after the restore.
class RestoredDownloadTest : public RestoreTest, public testing::WithParamInterface<bool> {};

TEST_P(RestoredDownloadTest, DownloadOfUndoneAppendsFails) {
  StartCluster(1);
  CreateBackup();
  ASSERT_OK(AppendText("/data/file", std::string(kMiB, 'a')));
  const ClientNode reader = cluster_->StartClient("reader", 10min);
  SimulatedExecutor executor(*reader.core);
  SimulatedDestination destination;
  SimulatedPartialFile output(destination);
  // Each later segment has a lookup of its own.
  bool has_paused = false;
  const auto pause_reader = [&](const TransferProgress& progress) {
    if (progress.completed_bytes >= kMiB / 4 && !std::exchange(has_paused, true))
      reader.process->Pause();
  };
  const TransferContext context = {executor,
                                   {.report_progress = pause_reader},
                                   {.worker_count = 1,
                                    .buffer_bytes = kMiB / 2,
                                    .min_segment_bytes = kMiB / 2,
                                    .max_segment_bytes = kMiB / 2,
                                    .head_bytes = kMiB / 2}};
  const auto download =
      StartTask(reader.process->GetRuntime(), DownloadToFile(context, "/data/file", output));
  EXPECT_TRUE(GetWorld().RunUntil([&] { return reader.process->IsPaused(); }, 10s));
  // The masters answer no lookup that the reader has sent before its pause.
  GetWorld().GetNetwork().IsolateHost("reader");

  RestoreBackup();
  EXPECT_OK(AcceptRestore());
  if (GetParam()) EXPECT_OK(AppendText("/data/file", std::string(kMiB, 'b')));
  GetWorld().GetNetwork().HealPartitions();
  reader.process->Resume();

  EXPECT_EQ(GetReason(reader.RunTask(download.TakeValue()).value_or(FileInfo()).status()),
            ErrorReason::kFileChanged);
  EXPECT_FALSE(destination.published_content.has_value());
}

INSTANTIATE_TEST_SUITE_P(Growth, RestoredDownloadTest, testing::Bool());

}  // namespace
}  // namespace rackfs
