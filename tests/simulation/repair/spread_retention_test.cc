// Purges, trims and evacuations keep the spread of stripes, and moves reach it.
#include <map>

#include "master/control/cluster_controller.h"
#include "master/control/leader_term.h"
#include "master/control/placement/cold_layout.h"
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

class SpreadRetentionTest : public SingleCopyTest {
 protected:
  void SetTopology(size_t rack_count, size_t chunkservers_per_rack) {
    options_.rack_count = rack_count;
    options_.chunkservers_per_rack = chunkservers_per_rack;
  }

  // Chunkservers 2N and 2N + 1 of each rack then have one host.
  void ShareHosts() {
    for (size_t rack = 0; rack < options_.rack_count; ++rack) {
      for (size_t index = 0; index < options_.chunkservers_per_rack; ++index) {
        options_.reported_hosts[absl::StrFormat("chunkserver%d-%d", rack, index)] =
            absl::StrFormat("host%d-%d", rack, index / 2);
      }
    }
  }

  using HostSet = std::set<std::string>;

  // Returns the hosts of the members of each committed stripe.
  std::vector<std::vector<HostSet>> ListMemberHosts() {
    std::vector<std::vector<HostSet>> stripes;
    const auto& shards = GetState().GetStripes().GetShards();
    for (size_t index = 0; index < shards.GetPageCount(); ++index) {
      for (const auto& [stripe_id, stripe] : shards.GetPage(index)) {
        if (stripe.IsPending()) continue;
        stripes.emplace_back();
        for (const ChunkId chunk_id : stripe.chunk_ids) {
          HostSet& hosts = stripes.back().emplace_back();
          for (const Replica replica : GetState().GetChunks().GetReplicas(chunk_id)) {
            if (GetState().GetServers().IsDiskAvailable(replica.disk_index))
              hosts.insert(GetState().GetServers().GetServerOfDisk(replica.disk_index).host);
          }
        }
      }
    }
    return stripes;
  }

  // Returns the most members of one stripe that have all their replicas on the same three hosts.
  int CountMembersOnOneHostSet() {
    int max_count = 0;
    for (const std::vector<HostSet>& members : ListMemberHosts()) {
      std::map<HostSet, int> counts;
      for (const HostSet& hosts : members) {
        if (hosts.size() == kReplicaCount) max_count = std::max(max_count, ++counts[hosts]);
      }
    }
    return max_count;
  }

  // Returns the most members of one stripe on one host.
  int CountMembersOnOneHost() {
    int max_count = 0;
    for (const std::vector<HostSet>& members : ListMemberHosts()) {
      std::map<std::string, int> counts;
      for (const HostSet& hosts : members) {
        for (const std::string& host : hosts) max_count = std::max(max_count, ++counts[host]);
      }
    }
    return max_count;
  }

  bool WaitForSpread() {
    proto::GetClusterStatusRequest request;
    request.set_starts_encoding(true);
    return WaitForStatus(
        [&](const auto& /*status*/) {
          const auto parity = client_.RunTask(client_.core->GetClusterStatus(request))->parity();
          return parity.stripes() > 0 && !parity.is_spread_pending() && !parity.is_counting() &&
                 parity.chunks_without_parity() + parity.pending_stripes() == 0;
        },
        5min);
  }
};

TEST_F(SpreadRetentionTest, PurgeKeepsTheStripesOfOtherFilesOnDistinctServers) {
  SetTopology(23, 6);
  StartCluster(0);
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(16 * kKiB));
  for (int index = 0; index < 400; ++index) {
    ASSERT_OK(WriteFile(absl::StrCat("/data/", index)));
    // Each client has its own chunks.
    client_.process->Kill();
    client_ = cluster_->StartClient("client");
  }
  GetWorld().RunFor(30s);
  ASSERT_TRUE(WaitForSpread());
  ASSERT_TRUE(WaitUntil([&] { return CountMembersOnOneHost() == 1; }));
  SetRebalanceRate(0);
  for (int index = 0; index < 400; ++index) {
    if (index % 5 >= 2) ASSERT_OK(Purge(absl::StrCat("/data/", index)));
  }

  SetRebalanceRate(1);

  int max_count = 0;
  EXPECT_TRUE(WaitUntil([&] {
    max_count = std::max(max_count, CountMembersOnOneHost());
    size_t data_count = 0;
    for (const std::vector<HostSet>& members : ListMemberHosts()) data_count += members.size() - 2;
    return data_count == 160;
  }));
  EXPECT_EQ(max_count, 1);
}

TEST_F(SpreadRetentionTest, TrimsAfterTheReturnOfARackKeepTheSpread) {
  SetTopology(4, 3);
  options_.master.parity_interval = 1h;
  StartCluster(300);
  const Nodes rack = SelectNodes("chunkserver3-");
  CutPower(rack);
  ASSERT_TRUE(WaitForRepair(3));
  ASSERT_TRUE(WaitForSpread());
  ASSERT_LE(CountMembersOnOneHostSet(), 2);

  StartNodes(rack);

  int max_count = 0;
  for (int step = 0; step < 400; ++step) {
    GetWorld().RunFor(50ms);
    max_count = std::max(max_count, CountMembersOnOneHostSet());
  }
  EXPECT_LE(max_count, 2);
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().surplus() == 0; }));
}

TEST_F(SpreadRetentionTest, StripeOfThreeServersIsSpreadOverThreeRacksOfThree) {
  SetTopology(3, 3);
  StartCluster(0);
  Nodes new_nodes = SelectNodes();
  std::erase_if(new_nodes, [](const ServerNode* node) { return node->GetName().ends_with("-0"); });
  CutPower(new_nodes);
  ASSERT_TRUE(WaitForRepair(new_nodes.size()));
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(38 * kMiB));
  ASSERT_OK(Purge("/data/file"));
  ASSERT_OK(WriteFile("/data/file"));
  GetWorld().RunFor(15s);

  StartNodes(new_nodes);

  EXPECT_TRUE(WaitForSpread());
  EXPECT_LE(CountMembersOnOneHostSet(), 2);
  ExpectContent();
}

TEST_F(SpreadRetentionTest, StripeThatIsTooWideForAShrunkenClusterIsDivided) {
  SetTopology(6, 3);
  StartCluster(100);
  ASSERT_TRUE(WaitForSpread());
  for (size_t rack = 3; rack < options_.rack_count; ++rack) {
    const std::string name = SimulatedCluster::GetRackName(rack);
    ASSERT_TRUE(WaitUntil([&] { return Drain(name)->remaining_replicas() == 0; }));
  }

  EXPECT_TRUE(WaitForSpread());

  EXPECT_LE(CountMembersOnOneHostSet(), 2);
  ExpectContent();
}

TEST_F(SpreadRetentionTest, MovesOfMembersWithThreeCopiesKeepTheirColdPositions) {
  SetTopology(7, 2);
  StartCluster(8 * kDataCount);
  CreateBackup("older");
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStatus([](const proto::ColdStatus& cold) {
    return cold.bytes_to_reduce() > 0 && cold.bytes_to_encode() + cold.stripes_to_spread() == 0;
  }));
  const auto term = cluster_->FindLeader()->master->GetController()->GetTerm().value();
  const DiskCatalog& catalog = term->GetContext().GetCatalog();
  const auto has_positions = [&](const Stripe& stripe, ChunkId chunk_id, const DiskList& disks) {
    ColdLayout layout(catalog, stripe);
    return std::ranges::all_of(stripe.chunk_ids, [&](ChunkId member_id) {
      return layout.AddMember(member_id == chunk_id ? disks
                                                    : ListGoodDisks(term->GetContext(), member_id));
    });
  };

  size_t harmful_count = 0;
  for (const ChunkId chunk_id : ListChunkIds()) {
    const Stripe& stripe = *FindColdStripe(chunk_id);
    const DiskList disks = ListGoodDisks(term->GetContext(), chunk_id);
    ASSERT_TRUE(has_positions(stripe, chunk_id, disks));
    for (size_t index = 0; index < disks.size(); ++index) {
      for (const DiskIndex destination : catalog.GetWritableDisks()) {
        std::vector<DiskList> choices = {disks, disks};
        choices.front()[index] = destination;
        if (has_positions(stripe, chunk_id, {destination})) {
          ASSERT_FALSE(term->GetStripeSpreads().WeakensSpread(chunk_id, disks[index], destination));
        }
        if (has_positions(stripe, chunk_id, choices.front())) continue;
        ++harmful_count;
        ASSERT_EQ(term->GetStripeSpreads().ChooseKeptDisks(chunk_id, /*ends_move=*/true, choices),
                  disks);
      }
    }
  }
  EXPECT_GT(harmful_count, 0U);
}

TEST_F(SpreadRetentionTest, SimultaneousMovesDoNotCountOnTheSurplusReplicasOfEachOther) {
  SetTopology(7, 2);
  StartCluster(8 * kDataCount);
  CreateBackup("older");
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForColdStatus([](const proto::ColdStatus& cold) {
    return cold.bytes_to_reduce() > 0 && cold.bytes_to_encode() + cold.stripes_to_spread() == 0;
  }));
  const auto term = cluster_->FindLeader()->master->GetController()->GetTerm().value();
  const DiskCatalog& catalog = term->GetContext().GetCatalog();
  using Moves = std::map<ChunkId, ReplicaMove>;
  const auto has_positions = [&](const Stripe& stripe, const Moves& moves) {
    ColdLayout layout(catalog, stripe);
    return std::ranges::all_of(stripe.chunk_ids, [&](ChunkId chunk_id) {
      DiskList disks = ListGoodDisks(term->GetContext(), chunk_id);
      if (const auto move = moves.find(chunk_id); move != moves.end())
        std::ranges::replace(disks, move->second.source, move->second.destination);
      return layout.AddMember(disks);
    });
  };
  // Returns two moves within a rack, of which the stripe allows only one.
  const auto find_conflict = [&](const Stripe& stripe) {
    std::vector<Moves::value_type> allowed_moves;
    for (const ChunkId chunk_id : stripe.GetDataChunkIds()) {
      for (const DiskIndex source : ListGoodDisks(term->GetContext(), chunk_id)) {
        for (const DiskIndex destination : catalog.GetWritableDisks()) {
          const Moves::value_type move = {chunk_id, {source, destination}};
          if (destination == source ||
              catalog.GetDisk(destination).rack != catalog.GetDisk(source).rack ||
              !has_positions(stripe, {move})) {
            continue;
          }
          for (const auto& other_move : allowed_moves) {
            if (!has_positions(stripe, {move, other_move})) return Moves{move, other_move};
          }
          allowed_moves.push_back(move);
        }
      }
    }
    return Moves();
  };
  std::map<StripeId, Stripe> stripes;
  for (const ChunkId chunk_id : ListChunkIds())
    stripes.emplace(FindColdStripe(chunk_id)->stripe_id, *FindColdStripe(chunk_id));
  for (const auto& [stripe_id, stripe] : stripes) {
    for (const auto& [chunk_id, move] : find_conflict(stripe))
      term->GetTracker().RequestMove(chunk_id, move);
  }
  ASSERT_FALSE(term->GetTracker().GetMoves().empty());

  for (int step = 0; step < 200; ++step) {
    GetWorld().RunFor(50ms);
    for (const auto& [stripe_id, stripe] : stripes) ASSERT_TRUE(has_positions(stripe, {}));
  }
  EXPECT_TRUE(WaitForStatus([](const auto& status) { return status.chunks().surplus() == 0; }));
}

TEST_F(SpreadRetentionTest, MovesDoNotCountOnTheReplicasOfASilentRack) {
  SetTopology(5, 2);
  options_.master.control.dead_timeout = 10min;
  StartCluster(60);
  ASSERT_TRUE(WaitForSpread());
  CutPower(SelectNodes("chunkserver3-"));
  GetWorld().RunFor(15s);
  const auto term = cluster_->FindLeader()->master->GetController()->GetTerm().value();
  const LeaderContext& context = term->GetContext();
  const auto is_fatal = [&](ChunkId chunk_id, const DiskList& lost_disks) {
    const auto is_lost = [&](DiskIndex disk) { return std::ranges::count(lost_disks, disk) > 0; };
    return std::ranges::count_if(GetState().GetStripes().FindCommittedStripe(chunk_id)->chunk_ids,
                                 [&](ChunkId member_id) {
                                   return member_id == chunk_id ||
                                          std::ranges::all_of(ListGoodDisks(context, member_id),
                                                              is_lost);
                                 }) > 2;
  };

  size_t harmful_count = 0;
  for (const ChunkId chunk_id : ListChunkIds()) {
    const DiskList disks = ListGoodDisks(context, chunk_id);
    if (disks.size() < kReplicaCount || is_fatal(chunk_id, disks)) continue;
    for (size_t index = 0; index < disks.size(); ++index) {
      DiskList kept_disks = disks;
      kept_disks.erase(kept_disks.begin() + index);
      for (const DiskIndex destination : context.GetCatalog().GetWritableDisks()) {
        std::vector<DiskList> choices = {disks, disks};
        choices.front()[index] = destination;
        if (!is_fatal(chunk_id, choices.front())) continue;
        ++harmful_count;
        ASSERT_FALSE(term->GetStripeSpreads().KeepsSpread(chunk_id, kept_disks, destination));
        ASSERT_EQ(term->GetStripeSpreads().ChooseKeptDisks(chunk_id, /*ends_move=*/true, choices),
                  disks);
      }
    }
  }
  EXPECT_GT(harmful_count, 0U);
}

TEST_F(SpreadRetentionTest, StandardStripesCountAHostAsOneServer) {
  SetTopology(5, 4);
  ShareHosts();
  StartCluster(64);
  ASSERT_TRUE(WaitForSpread());
  EXPECT_EQ(CountMembersOnOneHostSet(), 1);
}

TEST_F(SpreadRetentionTest, ColdStripesHaveOneMemberOnEachHostAlsoAfterARebuild) {
  SetTopology(10, 4);
  ShareHosts();
  StartColdCluster(3);
  EXPECT_EQ(CountMembersOnOneHost(), 1);

  CutPower(SelectNodes("chunkserver9-"));
  ASSERT_TRUE(WaitForRepair(4));
  ASSERT_TRUE(WaitForConversion());

  EXPECT_EQ(CountMembersOnOneHost(), 1);
}

TEST_F(SpreadRetentionTest, MembersThatShareHostsAreNotGatheredInTheRackWithFreeHosts) {
  options_.rack_count = 5;
  options_.chunkservers_per_rack = 4;
  options_.extra_chunkserver_counts[0] = 4;
  StartCluster(10);
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForConversion());
  GetWorld().RunFor(15s);
  // Release 0.4.0 placed stripes without regard to hosts. Only rack 0 has further ones.
  for (const ServerNode* node : SelectNodes()) {
    if (node->GetName().starts_with("chunkserver0-") &&
        ListReplicas(SelectNodes(node->GetName())).empty())
      continue;
    const_cast<SimulatedClusterOptions&>(cluster_->GetOptions()).reported_hosts[node->GetName()] =
        node->host->GetRack();
  }
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(2min);
  EXPECT_OK(CheckSpread());

  Nodes nodes = SelectNodes("chunkserver1-");
  std::erase_if(nodes, [](ServerNode* node) { return ListReplicas({node}).empty(); });
  nodes.resize(1);
  CutPower(nodes);
  ASSERT_TRUE(WaitForRepair(1));
  EXPECT_OK(CheckSpread());
}

TEST_F(SpreadRetentionTest, ColdStripeThatOnlySharesHostsKeepsItsCode) {
  SetTopology(7, 4);
  StartColdCluster();
  const StripeId stripe_id = GetColdStripe().stripe_id;
  ShareHosts();
  const_cast<SimulatedClusterOptions&>(cluster_->GetOptions()).reported_hosts =
      options_.reported_hosts;
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(2min);
  EXPECT_EQ(GetColdStripe().stripe_id, stripe_id);
}

TEST_F(SpreadRetentionTest, UnreducedColdStripeThatSharesHostsIsReplacedAndReduced) {
  SetTopology(7, 4);
  StartUnreducedCluster();
  ShareHosts();
  const_cast<SimulatedClusterOptions&>(cluster_->GetOptions()).reported_hosts =
      options_.reported_hosts;
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(2min);

  CreateBackup("next");

  EXPECT_TRUE(WaitUntil([&] { return CountSingleCopies() == kDataCount; }));
}

TEST_F(SpreadRetentionTest, ColdStripeThatSharesHostsIsSpreadAfterTheReturnOfTwoRacks) {
  SetTopology(5, 3);
  StartColdCluster();
  for (const ServerNode* node : SelectNodes()) {
    const_cast<SimulatedClusterOptions&>(cluster_->GetOptions()).reported_hosts[node->GetName()] =
        "host-" + node->host->GetRack();
  }
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(30s);
  Nodes nodes = SelectNodes();
  nodes.resize(6);
  CutPower(nodes);
  ASSERT_TRUE(WaitForRepair(nodes.size()));
  ASSERT_FALSE(CheckSpread().ok());

  for (ServerNode* node : nodes) node->disks.front()->Wipe();
  StartNodes(nodes);

  ExpectSpread();
}

TEST_F(SpreadRetentionTest, HostWithSeveralColdMembersIsReplacedByAnEqualOne) {
  SetTopology(5, 3);
  options_.extra_chunkserver_counts[0] = 3;
  StartCluster(1);
  const auto is_new = [](const ServerNode* node) { return node->GetName().back() >= '3'; };
  Nodes new_nodes = SelectNodes("chunkserver0-");
  std::erase_if(new_nodes, std::not_fn(is_new));
  for (const ServerNode* node : new_nodes) ASSERT_OK(Drain(node->GetName()));
  content_ = Buffer::CopyFrom(GetWorld().GetRandom().GetBytes(24 * kMiB));
  ASSERT_OK(Purge("/data/file"));
  ASSERT_OK(WriteFile("/data/file"));
  ASSERT_OK(SetRule("/data"));
  ASSERT_TRUE(WaitForConversion());
  for (const ServerNode* node : SelectNodes()) {
    const_cast<SimulatedClusterOptions&>(cluster_->GetOptions()).reported_hosts[node->GetName()] =
        is_new(node) ? "new" : "old-" + node->host->GetRack();
  }
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(30s);
  ASSERT_EQ(CountMembersOnOneHost(), 3);
  SetRebalanceRate(0);
  for (const ServerNode* node : new_nodes) {
    proto::DrainRequest request;
    request.set_target(node->GetName());
    request.set_is_cancellation(true);
    ASSERT_OK(client_.RunTask(client_.core->DrainTarget(request)));
  }
  GetWorld().RunFor(5s);

  ASSERT_OK(Drain("old-rack0"));
  SetRebalanceRate(1);

  EXPECT_TRUE(WaitUntil([&] { return Drain("old-rack0")->remaining_replicas() == 0; }));
  EXPECT_OK(CheckSpread());
}

TEST_F(SpreadRetentionTest, ColdStripeThatOnlySharesHostsBlocksNoRestartAndNoDrain) {
  SetTopology(10, 2);
  StartColdCluster();
  // Release 0.4.0 placed stripes without regard to hosts.
  ShareHosts();
  const_cast<SimulatedClusterOptions&>(cluster_->GetOptions()).reported_hosts =
      options_.reported_hosts;
  CutPower(SelectNodes());
  StartNodes(SelectNodes());
  GetWorld().RunFor(30s);
  ASSERT_EQ(CountMembersOnOneHost(), 2);

  EXPECT_EQ(FetchStatus().cold().crowded_stripes(), 0U);
  const std::string name = ListMemberServers(1).front()->GetName();
  EXPECT_TRUE(WaitUntil([&] { return Drain(name)->remaining_replicas() == 0; }))
      << Drain(name)->wait_cause();
}

TEST_F(SpreadRetentionTest, EvacuationOfWorkingDisksCrowdsNoColdStripe) {
  SetTopology(7, 2);
  StartColdCluster();
  // The other 11 servers are too few for the 12 members, and for any code.
  Nodes nodes = SelectNodes();
  nodes.resize(3);
  for (int count = 0; count < 6; ++count) {
    CutPower(nodes);
    GetWorld().RunFor(8s);
    StartNodes(nodes);
    GetWorld().RunFor(10s);
  }

  ASSERT_EQ(FetchStatus().faults(0).state(), "unhealthy");
  EXPECT_OK(CheckSpread());
}

}  // namespace
}  // namespace rackfs
