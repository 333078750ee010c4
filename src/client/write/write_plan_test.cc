#include "client/write/write_plan.h"

#include <set>
#include <vector>

#include "client/client_context.h"
#include "client/testing.h"

namespace rackfs {
namespace {

// 32 servers with 10 Gbit/s and flash, and shorter stripes.
class WritePlanTest : public ClientCoreTest {
 protected:
  static SimulatedClusterOptions MakePlanOptions() {
    SimulatedClusterOptions options = MakeOptions(256 * kMiB);
    options.rack_count = 8;
    options.chunkservers_per_rack = 4;
    options.use_encryption = false;
    options.bandwidth.host_bandwidth = options.bandwidth.disk_bandwidth = 1'250'000'000;
    options.write_tuning = {.min_stripe_bytes = 8 * kMiB, .min_stripe_backlog_bytes = 4 * kMiB};
    return options;
  }

  WritePlanTest() : ClientCoreTest(MakePlanOptions()) {}

  size_t CountChunks(const std::string& path) {
    std::set<ChunkId> chunk_ids;
    for (const ExtentInfo& extent : LocateExtents(path)) chunk_ids.insert(extent.chunk_id);
    return chunk_ids.size();
  }
};

TEST_F(WritePlanTest, ConcurrentNewStreamsShareTheInitialChains) {
  const Buffer data = GenerateData(24 * kMiB);
  std::vector<Promise<absl::StatusOr<FileInfo>>> writes;
  while (writes.size() < 8) {
    writes.push_back(
        StartInBackground(core_.WriteFile({.path = absl::StrCat("/", writes.size())}, data)));
  }

  for (const auto& write : writes) ASSERT_OK(WaitForResult(write));

  EXPECT_EQ(CountChunks("/7"), 1);
  ExpectContent("/7", data.GetView());
}

TEST_F(WritePlanTest, DistantWriteWidensAtALowChainRateUnlessSpinningDisksAreCongested) {
  Runtime& runtime = client_.process->GetRuntime();
  auto& context = client_.process->CreateComponent<ClientContext>(
      runtime, ClientConfig{.masters = {"master0:7000"}});
  SendWindow& window = context.send_window;
  // One connection can carry 105 MB/s, and all chains together deliver 134 MB/s.
  window.GetPath().RecordReply(1'250'000'000, 30ms);
  const TimePoint now = runtime.GetTime();
  window.GetRate().FinishRequest(window.GetRate().StartRequest(now - 4s), 512 * kMiB, now);
  EXPECT_EQ(ComputeChainShare(context, 1), 8);

  window.RecordCredit(/*is_congested=*/true, /*has_slow_syncs=*/false);
  EXPECT_EQ(ComputeChainShare(context, 1), 8);

  window.RecordCredit(/*is_congested=*/true, /*has_slow_syncs=*/true);
  EXPECT_EQ(ComputeChainShare(context, 1), 2);
}

}  // namespace
}  // namespace rackfs
