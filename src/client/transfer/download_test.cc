#include "client/transfer/download.h"

#include "client/testing.h"
#include "simulation/harness/simulated_transfer.h"

namespace rackfs {
namespace {

class DownloadTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakeShortTokenOptions() {
    SimulatedClusterOptions options;
    options.master.token_lifetime = 10s;
    return options;
  }

  DownloadTest() : ClientCoreTest(MakeShortTokenOptions()) {}
};

TEST_F(DownloadTest, PartialFileOutlastsTheWithdrawalOfAGrant) {
  ASSERT_OK(RunTask(core_.CreateTeam("owner")));
  const AccessKey key = RunTask(core_.CreateTeam("guest")).value();
  ASSERT_OK(RunTask(core_.SetGrant("owner", "guest", AccessLevel::kRead)));
  WriteRandomFile("/owner/file", 8 * kMiB);
  const ClientNode guest = cluster_.StartClient("guest", 60s, {key.access_key, key.secret_key});
  SimulatedExecutor executor(*guest.core);
  SimulatedDestination destination;
  SimulatedPartialFile output(destination);
  const TransferContext context = {executor,
                                   {.min_resumable_bytes = 1},
                                   {.worker_count = 1,
                                    .min_segment_bytes = kMiB,
                                    .max_segment_bytes = kMiB,
                                    .head_bytes = kMiB}};
  const auto download =
      StartTask(guest.process->GetRuntime(), DownloadToFile(context, "/owner/file", output));
  EXPECT_TRUE(world_.RunUntil([&] { return !destination.partial_content.empty(); }, 10s));

  guest.process->Pause();
  EXPECT_OK(RunTask(core_.SetGrant("owner", "guest", AccessLevel::kNone)));
  world_.RunFor(20s);
  guest.process->Resume();

  const absl::Status status = guest.RunTask(download.TakeValue()).value_or(FileInfo()).status();
  EXPECT_TRUE(absl::IsPermissionDenied(status)) << status;
  EXPECT_FALSE(destination.partial_content.empty());
}

}  // namespace
}  // namespace rackfs
