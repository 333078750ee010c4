// Encoding beside client load and rebalancing.
#include "simulation/repair/parity_fixture.h"

namespace rackfs {
namespace {

class ParityLoadTest : public ParityTest {
 protected:
  static constexpr uint64_t kLinkBandwidth = 2'000'000;

  ParityLoadTest() {
    options_.use_encryption = false;
    options_.bandwidth.host_bandwidth = kLinkBandwidth;
    options_.master.control.scrub_period = 24h;
  }

  static Task<> ReadContinuously(ClientNode client) {
    while (true) (co_await client.core->ReadFile("/data/file")).IgnoreError();
  }
};

TEST_F(ParityLoadTest, EncodingAdvancesWhileReadersSaturateTheServers) {
  options_.master.parity_interval = 1min;
  StartCluster(12);
  for (int index = 0; index < 24; ++index) {
    const ClientNode reader = cluster_->StartClient(absl::StrCat("reader", index));
    reader.process->GetRuntime().Spawn(ReadContinuously(reader));
  }
  ASSERT_TRUE(WaitForPendingStripe());
  // The status has the rate of one second, in which a server sends at most two pieces.
  uint64_t rate_sum = 0;
  uint64_t sample_count = 0;
  EXPECT_TRUE(WaitForStatus(
      [&](const auto& status) {
        rate_sum += status.traffic().client_read();
        ++sample_count;
        return status.parity().bytes_without_parity() == 0;
      },
      5min));
  EXPECT_GT(rate_sum / sample_count, SelectNodes().size() * kLinkBandwidth / 2);
}

TEST_F(ParityLoadTest, EncodingAndCompactionAdvanceWhileMovesWait) {
  options_.master.parity_interval = 1h;
  options_.master.compaction_interval = 1s;
  options_.bandwidth.rack_bandwidth = kLinkBandwidth;
  StartCluster(1);
  const ChunkId sparse_chunk_id = ListChunkIds().front();
  ASSERT_OK(WriteText("/backlog", std::string(200 * kMiB, 'a')));
  ASSERT_OK(Drain("rack0").status());
  ASSERT_OK(Drain("rack1").status());
  GetWorld().RunFor(5s);
  ASSERT_OK(client_.RunTask(client_.core->Truncate("/data/file", 100'000)));
  ASSERT_TRUE(WaitUntil([&] { return ListChunkIds().front() != sparse_chunk_id; }));
  proto::GetClusterStatusRequest request;
  request.set_starts_encoding(true);
  ASSERT_OK(client_.RunTask(client_.core->GetClusterStatus(request)).status());
  ASSERT_TRUE(
      WaitForStatus([](const auto& status) { return status.parity().stripes() > 0; }, 10min));
  EXPECT_GT(FetchStatus().repair().remaining_bytes(), 10 * kMiB);
}

}  // namespace
}  // namespace rackfs
