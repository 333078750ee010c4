// Inflicts the worst failures that the status calls survivable, and checks what the reports say
// about cold stripes.

#include <array>
#include <map>
#include <optional>
#include <tuple>

#include <gmock/gmock.h>

#include "client/stripe_checks.h"
#include "protocol/cluster_status.h"
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

enum class Claim : uint8_t { kServers, kRacks, kZones, kEncodedServers };

std::string GetDomain(const ServerNode& node, Claim claim) {
  if (claim == Claim::kZones) return node.zone;
  return claim == Claim::kRacks ? node.host->GetRack() : node.GetName();
}

// The parameters are the claim, the number of zones, and the number of members that are down
// before.
class ReportedToleranceTest : public SingleCopyTest,
                              public testing::WithParamInterface<std::tuple<Claim, int, int>> {
 protected:
  uint32_t FetchClaim(Claim claim) {
    const proto::ClusterStatus status = FetchStatus();
    const proto::ClusterStatus::FailureTolerance tolerance = GetFailureTolerance(status);
    EXPECT_TRUE(tolerance.is_checked());
    const std::array counts = {tolerance.servers(), tolerance.racks(), tolerance.zones(),
                               status.parity().tolerated_server_failures()};
    return counts[static_cast<size_t>(claim)];
  }

  // Returns the running servers of the `count` domains with the most members of the stripe.
  Nodes SelectWorstFailure(Claim claim, size_t count) {
    std::map<std::string, int> weights;
    for (const ChunkId chunk_id : GetColdStripe().chunk_ids) {
      const ServerNode& node = *ListHolders(chunk_id).front();
      const bool is_data = GetState().GetChunks().FindChunk(chunk_id)->referenced_bytes > 0;
      if (node.IsRunning()) weights[GetDomain(node, claim)] += is_data ? 101 : 100;
    }
    Nodes nodes;
    for (size_t index = 0; index < count; ++index) {
      const auto heaviest =
          std::ranges::max_element(weights, {}, [](const auto& entry) { return entry.second; });
      for (ServerNode* node : SelectNodes()) {
        if (node->IsRunning() && GetDomain(*node, claim) == heaviest->first) nodes.push_back(node);
      }
      weights.erase(heaviest);
    }
    return nodes;
  }
};

TEST_P(ReportedToleranceTest, ColdFileSurvivesTheWorstFailureThatTheStatusAllows) {
  const auto [claim, zone_count, absent_count] = GetParam();
  options_.zone_count = zone_count;
  options_.master.control.zone_timeout = 20s;
  options_.master.control.mass_silence_hold = 5s;
  ASSERT_NO_FATAL_FAILURE(StartColdCluster());
  SetRepairRate(0);
  const Nodes holders = ListMemberServers(kMemberCount);
  CutPower({holders.end() - absent_count, holders.end()});
  GetWorld().RunFor(7s);

  const uint32_t count = FetchClaim(claim);
  if (absent_count == 0) EXPECT_GT(count, 0);
  const Nodes victims = SelectWorstFailure(claim, count);
  CutPower(victims);
  SetRepairRate(1);

  ASSERT_TRUE(WaitForStatus(
      [&](const auto& status) {
        return status.chunkservers().dead() == absent_count + victims.size() &&
               status.chunks().unavailable() == 0;
      },
      10min));
  ExpectContent();
}

INSTANTIATE_TEST_SUITE_P(Racks, ReportedToleranceTest,
                         testing::Combine(testing::Values(Claim::kServers, Claim::kRacks,
                                                          Claim::kEncodedServers),
                                          testing::Values(0), testing::Values(0, 3, 5)));
INSTANTIATE_TEST_SUITE_P(Zones, ReportedToleranceTest,
                         testing::Combine(testing::Values(Claim::kZones), testing::Values(5),
                                          testing::Values(0, 2, 3)));

class ColdReportTest : public SingleCopyTest {
 protected:
  FileCheck CheckFileAndParity() {
    FileCheck check;
    StripeChecks stripe_checks;
    EXPECT_OK(client_.RunTask(
        client_.core->FillFileCheck("/data/file", {.verify_data = true}, check, &stripe_checks)));
    EXPECT_FALSE(stripe_checks.has_unverified_stripe);
    return check;
  }
};

TEST_F(ColdReportTest, SilentParityMembersCountAsAbsentInEveryReport) {
  options_.master.control.dead_timeout = 1h;
  ASSERT_NO_FATAL_FAILURE(StartColdCluster());
  SetRepairRate(0);
  const Nodes holders = ListMemberServers(kMemberCount);
  CutPower({holders.begin() + kDataCount, holders.end()});
  GetWorld().RunFor(7s);

  const proto::ClusterStatus status = FetchStatus();
  EXPECT_EQ(GetFailureTolerance(status).servers(), 0);
  EXPECT_EQ(status.parity().tolerated_server_failures(), 0);
  EXPECT_EQ(CheckFile(/*verify_data=*/false).under_replicated_ranges.size(), 1);
}

TEST_F(ColdReportTest, NewLeaderNeverOmitsCrowdedStripes) {
  ASSERT_NO_FATAL_FAILURE(StartColdCluster());
  SetRebalanceRate(0);
  for (const char* prefix : {"chunkserver1-", "chunkserver5-", "chunkserver8-"}) {
    CutPower(SelectNodes(prefix));
  }
  ASSERT_TRUE(WaitForRepair(9));
  EXPECT_EQ(FetchStatus().cold().crowded_stripes(), 1);

  const Nodes leader = {cluster_->FindLeader()};
  CutPower(leader);
  EXPECT_EQ(FetchStatus().cold().crowded_stripes(), 1);

  // An absent member does not hide the others.
  SetRepairRate(0);
  CutPower(ListMemberServers(1));
  GetWorld().RunFor(5s);
  EXPECT_EQ(FetchStatus().cold().crowded_stripes(), 1);
}

TEST_F(ColdReportTest, DeepCheckFindsDamagedParity) {
  ASSERT_NO_FATAL_FAILURE(StartColdCluster());
  EXPECT_THAT(CheckFileAndParity().problems, testing::IsEmpty());
  const ChunkId parity_id = GetColdStripe().chunk_ids.back();
  ASSERT_EQ(DamageAllReplicas(parity_id), 1);

  const FileCheck check = CheckFileAndParity();

  EXPECT_THAT(check.problems,
              testing::ElementsAre(testing::Field(&ReplicaProblem::chunk_id, parity_id)));
  EXPECT_EQ(check.under_replicated_ranges.size(), 1);
}

TEST_F(ColdReportTest, DamagedMembersAreLostOnlyAfterAFailedRebuild) {
  ASSERT_NO_FATAL_FAILURE(StartColdCluster());
  const auto damage_members = [&](uint64_t offset_step) {
    SetRepairRate(0);
    for (size_t index = 0; index < 8; ++index) {
      const auto [disk, path] = FindReplicaFiles(index).front();
      ASSERT_OK(disk->FlipBit(path, 10'000 + index * offset_step));
    }
    CheckFile(/*verify_data=*/true);
    ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.cold().min_margin() == -2; }));
    EXPECT_EQ(FetchStatus().chunks().unavailable(), 0);
    EXPECT_EQ(CountAssuredRacks(FetchStatus().chunks()), 0);
  };
  damage_members(/*offset_step=*/100'000);
  const FileCheck check = CheckFile(/*verify_data=*/false);
  EXPECT_TRUE(check.lost_ranges.empty() && check.unavailable_ranges.empty());
  SetRepairRate(1);
  ASSERT_TRUE(WaitForStatus([](const auto& status) {
    EXPECT_EQ(status.chunks().lost(), 0);
    return status.chunks().under_replicated() == 0;
  }));
  GetWorld().RunFor(10s);

  damage_members(/*offset_step=*/0);
  EXPECT_EQ(CheckFile(/*verify_data=*/false).lost_ranges.size(), 8);
  SetRepairRate(1);
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().lost() == 8; }));
}

TEST_F(ColdReportTest, RemainingBytesOfRebuildsOnlyFall) {
  ASSERT_NO_FATAL_FAILURE(StartColdCluster(4));
  SetRepairRate(0);
  const Nodes victims = ListMemberServers(4);
  CutPower(victims);
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 4; }));
  GetWorld().RunFor(1s);
  uint64_t remaining_bytes = FetchStatus().repair().remaining_bytes();
  EXPECT_EQ(remaining_bytes, ListReplicas(victims).size() * kMiB);

  SetRepairRate(0.01);
  const TimePoint start_time = GetWorld().GetTime();
  GetWorld().RunFor(1s);
  const Duration estimate = FetchStatus().repair().estimated_seconds() * 1s;
  ASSERT_TRUE(WaitForStatus(
      [&](const auto& status) {
        EXPECT_LE(status.repair().remaining_bytes(), remaining_bytes);
        remaining_bytes = status.repair().remaining_bytes();
        return status.chunks().under_replicated() == 0;
      },
      1h));
  const double ratio = ToSeconds(estimate) / ToSeconds(GetWorld().GetTime() - start_time);
  EXPECT_THAT(ratio, testing::AllOf(testing::Gt(0.5), testing::Lt(2)));
}

TEST_F(ColdReportTest, FrozenMastersDoNotVouchForDeletedMembers) {
  ASSERT_NO_FATAL_FAILURE(StartColdCluster());
  const Nodes holder = ListMemberServers(1);
  SetRepairRate(0);
  // Frozen masters declare no death, so the backup has to hold it.
  CutPower(holder);
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 1; }));
  CreateBackup();
  StartNodes(holder);
  ASSERT_OK(Purge("/data/file"));
  ASSERT_TRUE(WaitUntil([&] { return ListReplicas(SelectNodes()).empty(); }));
  CutPower(holder);
  RestoreBackup();
  ASSERT_TRUE(WaitForStatus([](const auto& status) { return status.chunkservers().dead() == 1; }));

  const FileCheck check = CheckFile(/*verify_data=*/false);

  EXPECT_FALSE(FetchStatus().parity().has_tolerated_server_failures());
  EXPECT_THAT(check.recoverable_ranges, testing::IsEmpty());
  EXPECT_THAT(check.lost_ranges, testing::Not(testing::IsEmpty()));
}

TEST_F(ColdReportTest, FullClusterIsNotSpreadOverLaterZones) {
  options_.master.enable_parity = false;
  StartCluster(1);
  const Nodes holders = ListHolders(ListChunkIds().front());
  FillDisks(SelectNodes());
  CutPower(SelectNodes());
  for (ServerNode* node : SelectNodes()) {
    const std::string rack = node->host->GetRack();
    const bool is_holder_rack = std::ranges::any_of(
        holders, [&](const ServerNode* holder) { return holder->host->GetRack() == rack; });
    node->zone = is_holder_rack ? "holders" : absl::StrCat("zone", rack.back() % 3);
  }
  StartNodes(SelectNodes());
  GetWorld().RunFor(30s);

  const proto::ClusterStatus status = FetchStatus();
  EXPECT_FALSE(status.is_spread_over_zones());
  EXPECT_TRUE(GetFailureTolerance(status).has_zones());
  EXPECT_EQ(GetFailureTolerance(status).zones(), 0);
}

Task<> RunDeepCheck(ClientCore& core, std::optional<absl::StatusOr<FileCheck>>& result) {
  result = co_await core.CheckFile("/data/file", {.verify_data = true});
}

TEST_F(ColdReportTest, DeepCheckFollowsReplicasThatMoveDuringAPause) {
  options_.master.enable_parity = false;
  options_.master.control.deletion_delay = 100ms;
  StartCluster(1);
  const Nodes holders = ListHolders(ListChunkIds().front());
  // Each client is paused at another point of its check.
  std::array<std::optional<absl::StatusOr<FileCheck>>, 24> results;
  std::vector<ClientNode> clients;
  for (size_t index = 0; index < results.size(); ++index) {
    const ClientNode& client =
        clients.emplace_back(cluster_->StartClient(absl::StrCat("checker", index)));
    ASSERT_OK(client.RunTask(client.core->CheckFile("/data/file", {.verify_data = true})).status());
  }
  for (size_t index = 0; index < results.size(); ++index) {
    clients[index].process->GetRuntime().Spawn(RunDeepCheck(*clients[index].core, results[index]));
    GetWorld().RunFor(index * 50us);
    clients[index].process->Pause();
  }
  for (const ServerNode* holder : holders) ASSERT_OK(Drain(holder->GetName()));
  ASSERT_TRUE(WaitUntil([&] { return ListReplicas(holders).empty(); }));

  for (const ClientNode& client : clients) client.process->Resume();

  ASSERT_TRUE(WaitUntil([&] {
    return std::ranges::all_of(results, [](const auto& result) { return result.has_value(); });
  }));
  for (const auto& result : results) {
    ASSERT_OK(result->status());
    EXPECT_THAT((*result)->problems, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace rackfs
