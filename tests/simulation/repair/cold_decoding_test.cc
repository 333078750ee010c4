// Degraded reads and rebuilds of chunks with one copy.
#include <map>
#include <numeric>

#include "common/metrics.h"
#include "simulation/repair/cold_fixture.h"

namespace rackfs {
namespace {

class ColdDecodingTest : public ColdTest {
 protected:
  ColdDecodingTest() {
    options_.use_encryption = false;
    options_.master.enable_parity = false;
    options_.master.control.scrub_period = 24h;
    options_.master.control.mass_silence_fraction = 0.5;
    UseSlowLinks();
    options_.bandwidth.rack_bandwidth *= 3;
  }

  void StartColdCluster(uint64_t file_mib) {
    StartCluster(file_mib);
    ASSERT_OK(SetRule("/data"));
    ASSERT_TRUE(WaitForColdStatus(
        [&](const proto::ColdStatus& cold) { return cold.cold_bytes() == file_mib * kMiB; }));
    GetWorld().RunFor(30s);
  }

  void CutRackPower(size_t rack) { CutPower(SelectNodes(absl::StrCat("chunkserver", rack, "-"))); }

  static double GetDecodedBytes() {
    return GetCounter("rackfs_chunkserver_decoded_read_bytes_total", "").Value();
  }

  std::vector<uint64_t> ListReceivedBytes() {
    std::vector<uint64_t> byte_counts;
    for (const ServerNode* node : SelectNodes())
      byte_counts.push_back(node->host->GetInterface().ingress.transferred_bytes);
    return byte_counts;
  }

  // Returns the number of stripes for each number of members on running servers.
  std::map<size_t, size_t> CountStripesByPresentMembers(const std::vector<ChunkId>& chunk_ids) {
    std::set<const Stripe*> stripes;
    for (const ChunkId chunk_id : chunk_ids) stripes.insert(FindColdStripe(chunk_id));
    std::map<size_t, size_t> stripe_counts;
    for (const Stripe* stripe : stripes) {
      ++stripe_counts[std::ranges::count_if(stripe->chunk_ids, [&](ChunkId chunk_id) {
        return std::ranges::any_of(ListHolders(chunk_id), &ServerNode::IsRunning);
      })];
    }
    return stripe_counts;
  }

  static Task<> ReadContinuously(ClientNode client, uint64_t length) {
    while (true) (co_await client.core->ReadFile("/data/file", {0, length})).IgnoreError();
  }
};

TEST_F(ColdDecodingTest, FourDecodersShareAReadAndDecodeNothingTwice) {
  options_.master.chunk_bytes = 4 * kMiB;
  StartColdCluster(48);
  SetRepairRate(0);
  CutPower(ListHolders(ListChunkIds().front()));
  GetWorld().RunFor(5s);
  const double initial_decoded_bytes = GetDecodedBytes();
  const std::vector<uint64_t> initial_bytes = ListReceivedBytes();

  ASSERT_OK_AND_ASSIGN(const Buffer data,
                       client_.RunTask(client_.core->ReadFile("/data/file", {0, 4 * kMiB})));

  EXPECT_TRUE(data.GetView() == content_.GetView().substr(0, 4 * kMiB));
  EXPECT_EQ(GetDecodedBytes() - initial_decoded_bytes, 4 * kMiB);
  const std::vector<uint64_t> final_bytes = ListReceivedBytes();
  for (size_t index = 0; index < final_bytes.size(); ++index)
    EXPECT_LT(final_bytes[index] - initial_bytes[index], 15 * kMiB);
}

TEST_F(ColdDecodingTest, ReadWaitsOnlyBrieflyForAReplicaWhoseSilenceIsNew) {
  options_.bandwidth = {};
  options_.master.chunk_bytes = 4 * kMiB;
  StartColdCluster(48);
  SetRepairRate(0);
  CutPower(ListHolders(ListChunkIds().front()));
  const TimePoint start_time = GetWorld().GetTime();
  ASSERT_OK(client_.RunTask(client_.core->ReadFile("/data/file", {0, 4 * kMiB})).status());
  EXPECT_LT(GetWorld().GetTime() - start_time, 4s);
}

TEST_F(ColdDecodingTest, OverloadOfTheOnlyReplicaCausesNoDecoding) {
  StartColdCluster(12);
  const double initial_decoded_bytes = GetDecodedBytes();
  for (int index = 0; index < 20; ++index) {
    const ClientNode reader = cluster_->StartClient(absl::StrCat("reader", index));
    for (int count = 0; count < 20; ++count)
      reader.process->GetRuntime().Spawn(ReadContinuously(reader, kMiB));
  }
  GetWorld().RunFor(1min);
  EXPECT_GT(FetchStatus().traffic().client_read(), options_.bandwidth.host_bandwidth / 2);
  EXPECT_EQ(GetDecodedBytes(), initial_decoded_bytes);
}

TEST_F(ColdDecodingTest, DecoderWithLittleMemoryAdmitsTheReadOfItsOwnMember) {
  options_.disks_per_chunkserver = 2;
  options_.chunkserver.memory_limit_bytes = 16 * kMiB;
  StartColdCluster(12);
  SetRepairRate(0);
  // Each of the 13 other members is then needed.
  const Stripe stripe = *FindColdStripe(ListChunkIds().front());
  for (size_t index = 0; index < 5; ++index) CutPower(ListHolders(stripe.chunk_ids[index]));
  GetWorld().RunFor(5s);

  ASSERT_OK_AND_ASSIGN(const Buffer data,
                       client_.RunTask(client_.core->ReadFile("/data/file", {0, kMiB})));
  EXPECT_TRUE(data.GetView() == content_.GetView().substr(0, kMiB));
}

TEST_F(ColdDecodingTest, ReadsSucceedAtOnceWhileTwoRacksAreDown) {
  StartColdCluster(48);
  SetRepairRate(0);
  CutRackPower(8);
  CutRackPower(9);
  ExpectContent();
}

TEST_F(ColdDecodingTest, RackRepairReadsTwelveMembersForEachWithinTheCap) {
  StartColdCluster(240);
  const size_t lost_count = ListReplicas(SelectNodes("chunkserver9-")).size();
  const std::vector<uint64_t> initial_bytes = ListReceivedBytes();
  ObserveLinks();
  CutRackPower(9);
  ASSERT_TRUE(WaitForRepair(3));
  EXPECT_LE(observer_.GetPeakUtilization(), 0.25);
  const std::vector<uint64_t> final_bytes = ListReceivedBytes();
  EXPECT_LT(std::reduce(final_bytes.begin(), final_bytes.end()) -
                std::reduce(initial_bytes.begin(), initial_bytes.end()),
            13.5 * lost_count * kMiB);
  ASSERT_TRUE(
      WaitForColdStatus([](const proto::ColdStatus& cold) { return cold.crowded_stripes() == 0; }));
  GetWorld().RunFor(10s);
  ExpectFullRedundancy();
}

TEST_F(ColdDecodingTest, StripesWithoutAnExtraMemberAreRebuiltFirstOnSevenRacks) {
  StartColdCluster(240);
  const std::vector<ChunkId> chunk_ids = ListChunkIds();
  SetRepairRate(0);
  for (const size_t rack : {7, 8, 9}) CutRackPower(rack);
  GetWorld().RunFor(30s);
  ASSERT_EQ(CountStripesByPresentMembers(chunk_ids).begin()->first, 12);

  SetRepairRate(1);

  // One rebuild takes about 5 s, and all take over 25 s.
  EXPECT_TRUE(WaitForStatus(
      [&](const auto& /*status*/) {
        return CountStripesByPresentMembers(chunk_ids).begin()->first > 12;
      },
      12s));
  ExpectContent();
  EXPECT_TRUE(WaitForStatus(
      [&](const auto& /*status*/) {
        return CountStripesByPresentMembers(chunk_ids).begin()->first == 18;
      },
      5min));
}

TEST_F(ColdDecodingTest, BriefOutageOfARackCausesNoRebuild) {
  options_.master.control.dead_timeout = 5min;
  StartColdCluster(48);
  const std::set<std::string> expected_replicas = ListReplicas(SelectNodes());
  CutRackPower(9);
  GetWorld().RunFor(4min);
  StartNodes(SelectNodes("chunkserver9-"));
  GetWorld().RunFor(30s);
  EXPECT_EQ(ListReplicas(SelectNodes()), expected_replicas);
}

}  // namespace
}  // namespace rackfs
