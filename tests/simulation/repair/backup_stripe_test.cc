// Random changes and faults must leave the stripes of the latest backup complete and spread.
#include <ranges>

#include "simulation/harness/protection_layout.h"
#include "simulation/repair/single_copy_fixture.h"

namespace rackfs {
namespace {

// The parameter is added to the seed, and its low bits select the class, the zones and the feature
// level.
class BackupStripeTest : public SingleCopyTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kFileCount = 24;

  BackupStripeTest() {
    seed_ += GetParam();
    options_.use_encryption = false;
    options_.master.control.scrub_period = 24h;
    options_.rack_count = IsCold() ? 10 : 6;
    options_.chunkservers_per_rack = IsCold() ? 3 : 2;
    if ((GetParam() & 2) != 0) options_.zone_count = IsCold() ? 5 : 3;
    if ((GetParam() & 4) != 0) options_.master.control.initial_feature_level = kFeatureLevel4;
  }

  static bool IsCold() { return (GetParam() & 1) != 0; }

  void StartWithBackup() {
    StartCluster(1);
    ASSERT_OK(Purge("/data/file"));
    for (int index = 0; index < kFileCount; ++index) {
      const std::string path = absl::StrCat("/data/", index);
      ASSERT_OK(WriteFile(path));
      chunk_ids_[path] = ListChunkIds(path).front();
    }
    GetWorld().RunFor(3 * options_.master.parity_interval);
    if (IsCold()) {
      ASSERT_OK(SetRule("/data"));
      ASSERT_TRUE(WaitForConversion());
    }
    GetWorld().RunFor(3 * options_.master.parity_interval);
    CreateBackup();
    backup_layout_ = ProtectionLayout(GetState());
  }

  void PurgeFiles() {
    std::erase_if(chunk_ids_, [&](const auto& entry) {
      if (!GetWorld().GetRandom().DrawBernoulli(0.25)) return false;
      EXPECT_OK(Purge(entry.first));
      return true;
    });
  }

  // Returns a description of the action.
  std::string RunAction() {
    SeededRandom& random = GetWorld().GetRandom();
    Nodes nodes = SelectNodes();
    const std::string rack = random.ChooseElement(nodes)->host->GetRack();
    std::erase_if(nodes, [&](const ServerNode* other) { return other->host->GetRack() != rack; });
    switch (random.GetBelow(6)) {
      case 0:
        PurgeFiles();
        return "purge";
      case 1: {
        Drain(rack).status().IgnoreError();
        GetWorld().RunFor(30s);
        proto::DrainRequest request;
        request.set_target(rack);
        request.set_is_cancellation(true);
        EXPECT_OK(client_.RunTask(client_.core->DrainTarget(request)));
        return "drain of " + rack;
      }
      case 2:
      case 3: {
        const bool is_wiped = random.DrawBernoulli(0.5);
        CutPower(nodes);
        GetWorld().RunFor(random.ChooseValue<Duration>({1s, 1min}));
        for (ServerNode* node : is_wiped ? nodes : Nodes()) node->disks.front()->Wipe();
        StartNodes(nodes);
        return (is_wiped ? "loss of " : "outage of ") + rack;
      }
      case 4:
        for (const ServerNode* other : SelectNodes()) {
          SimulatedDisk& disk = *other->disks.front();
          disk.GetConditions().capacity_bytes = kFullDiskBytes;
          disk.GetConditions().foreign_bytes =
              other->host->GetRack() == rack ? kFullDiskBytes * 97 / 100 - disk.GetUsedBytes() : 0;
        }
        GetWorld().RunFor(1min);
        for (const ServerNode* other : nodes)
          other->disks.front()->GetConditions().foreign_bytes = 0;
        return "full disks in " + rack;
      default:
        RestartLeader();
        return "failover";
    }
  }

  // Measures the stripes of the backup with the files that are on the disks now.
  absl::Status CheckBackup() {
    const Nodes nodes = SelectNodes();
    std::map<ChunkId, std::array<DomainMask, 3>> domains;
    for (size_t index = 0; index < nodes.size(); ++index) {
      const size_t rack_index = index / options_.chunkservers_per_rack;
      for (const std::string& path : nodes[index]->disks.front()->ListFiles()) {
        if (!path.ends_with(".sealed")) continue;
        auto& masks = domains[std::stoull(path.substr(path.find('/') + 1, 16), nullptr, 16)];
        masks[0] |= DomainMask{1} << index;
        masks[1] |= DomainMask{1} << rack_index;
        masks[2] |= DomainMask{1} << (rack_index % std::max<size_t>(options_.zone_count, 1));
      }
    }
    const std::array<int, 3> expected_counts = {IsCold() ? 6 : 3, IsCold() ? 3 : 2,
                                                options_.zone_count > 0 ? 1 : 0};
    for (const auto& [path, chunk_id] : chunk_ids_) {
      const Stripe& stripe =
          backup_layout_.GetStripe(backup_layout_.GetChunks().at(chunk_id).stripe_ids.at(0));
      for (size_t kind = 0; kind < expected_counts.size(); ++kind) {
        std::vector<DomainMask> members;
        for (const ChunkId member_id : stripe.chunk_ids) {
          if (member_id != chunk_id) members.push_back(domains[member_id][kind]);
        }
        const int count = CountFatalFailures(domains[chunk_id][kind], members, stripe.parity_count,
                                             expected_counts[kind] + 1) -
                          1;
        if (count >= expected_counts[kind]) continue;
        return absl::InternalError(
            absl::StrFormat("path=%s domain_kind=%d expected_count=%d actual_count=%d", path, kind,
                            expected_counts[kind], count));
      }
    }
    return absl::OkStatus();
  }

  // Of the files that have not been purged.
  std::map<std::string, ChunkId> chunk_ids_;
  ProtectionLayout backup_layout_;
};

// Other values of --gtest_random_seed give other actions.
INSTANTIATE_TEST_SUITE_P(Clusters, BackupStripeTest, testing::Values(0, 11, 15, 22, 25, 26));

TEST_P(BackupStripeTest, UnchangedFilesKeepTheirMargins) {
  ASSERT_NO_FATAL_FAILURE(StartWithBackup());
  ASSERT_OK(CheckBackup());
  PurgeFiles();
  GetWorld().RunFor(1min);
  std::string actions = "purge";
  for (int step = 0; step < 8; ++step) {
    absl::StrAppend(&actions, ", ", RunAction());
    GetWorld().RunFor(45s);
    ASSERT_TRUE(WaitForRepair(0)) << actions;
    const absl::Status status = CheckBackup();
    ASSERT_OK(status) << actions;
  }
}

}  // namespace
}  // namespace rackfs
