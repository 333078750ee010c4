// Runs PaxosNodes under random faults within the fault model, and checks agreement, durability,
// read freshness, and progress after the faults end. PAXOS_FIRST_SEED and PAXOS_SEED_COUNT select
// the seeds.

#include <algorithm>
#include <cstdlib>
#include <set>

#include <spdlog/spdlog.h>

#include "common/testing.h"
#include "paxos/testing/simulated_group.h"

namespace rackfs::paxos {
namespace {

// Of each 60 seeds, 10 have three masters, 10 four, 30 five and 10 six.
size_t GetMemberCount(uint64_t seed) {
  if ((seed - 1) % 60 >= 40) return seed % 2 == 0 ? 4 : 6;
  return seed % 4 == 0 ? 3 : 5;
}

class RandomScenario {
 public:
  explicit RandomScenario(uint64_t seed)
      : member_count_(GetMemberCount(seed)), group_(member_count_, seed) {}

  void Run();

 private:
  void RandomizeSettings();
  void RunWithLoad(Duration duration);
  Task<> ProposeCommand(SimulatedMaster& master, std::string command);
  Task<> CheckRead(SimulatedMaster& master);
  static Task<> ReplaceMember(SimulatedMaster& leader, std::string old_name, Member new_member);

  void InjectFault();
  void InjectNetworkFault(SimulatedMaster& master);
  void InjectDiskFault(SimulatedMaster& master);
  void LoseState(SimulatedMaster& master);
  void DamageFile(SimulatedDisk& disk);
  void StartReplacement();
  void StartStoppedMasters();
  void EndFaults();
  void Converge();

  size_t member_count_;
  SimulatedGroup group_;
  SimulatedWorld& world_ = group_.GetWorld();
  SeededRandom& random_ = world_.GetRandom();
  std::deque<SimulatedMaster>& masters_ = group_.GetMasters();

  Duration max_fault_interval_{};
  // A large command fills an Accept, so that followers receive the leader's log in steps.
  double large_command_probability_ = 0;
  std::map<std::string, SimulatedDisk::Image> old_images_;
  // One master may lose state, and then no other until the group has converged.
  const SimulatedMaster* master_with_lost_state_ = nullptr;
  // The greatest command count that a completed command or read has observed.
  uint64_t observed_count_ = 0;
  std::set<uint64_t> acknowledged_positions_;
};

void RandomScenario::Run() {
  RandomizeSettings();
  group_.StartAll();
  // Otherwise the first faults hit the creation of the group.
  if (random_.DrawBernoulli(0.8)) Converge();
  for (int phase = 0; phase < 3 && !testing::Test::HasFailure(); ++phase) {
    for (int step = 0; step < 25; ++step) {
      RunWithLoad(random_.GetDuration(0ms, max_fault_interval_));
      InjectFault();
    }
    EndFaults();
    Converge();
  }
  for (SimulatedMaster& master : masters_) master.host.CutPower();
  group_.StartAll();
  Converge();
}

void RandomScenario::RandomizeSettings() {
  PaxosSettings& settings = group_.GetOptions().settings;
  settings.election_timeout = random_.ChooseValue<Duration>({100ms, 200ms, 800ms});
  settings.snapshot_log_bytes = random_.ChooseValue({16 * kKiB, 128 * kKiB, 64 * kMiB});
  settings.snapshot_transfer_rate = random_.ChooseValue({4 * kMiB, 100 * kMiB});
  group_.SetSnapshotPaddingBytes(random_.ChooseValue<size_t>({0, 0, 0, 10 * kKiB, 1200 * kKiB}));
  large_command_probability_ = random_.ChooseValue({0.0, 0.0, 0.0, 0.01});
  max_fault_interval_ = settings.election_timeout * random_.ChooseValue({1, 2, 4});
}

void RandomScenario::RunWithLoad(Duration duration) {
  for (const TimePoint end = world_.GetTime() + duration; world_.GetTime() < end;) {
    for (SimulatedMaster& master : masters_) {
      if (!master.IsRunning()) continue;
      Runtime& runtime = master.process->GetRuntime();
      for (uint64_t count = random_.GetBelow(3); count > 0; --count) {
        const bool is_large =
            &master == group_.FindLeader() && random_.DrawBernoulli(large_command_probability_);
        runtime.Spawn(ProposeCommand(
            master, random_.GetBytes(is_large ? kMiB : random_.GetLogUniform(10'000))));
      }
      if (random_.DrawBernoulli(0.3)) runtime.Spawn(CheckRead(master));
    }
    world_.RunFor(Duration(random_.GetLogUniform(max_fault_interval_.count() / 4000) * 1000));
  }
}

Task<> RandomScenario::ProposeCommand(SimulatedMaster& master, std::string command) {
  const uint64_t preceding_count = observed_count_;
  const auto result = co_await master.node->Propose(std::move(command), world_.GetTime() + 2s);
  if (!result.ok()) co_return;
  const uint64_t position = std::stoull(*result);
  EXPECT_GT(position, preceding_count) << "command precedes one that completed earlier";
  EXPECT_TRUE(acknowledged_positions_.insert(position).second) << "position=" << position;
  observed_count_ = std::max(observed_count_, position);
}

Task<> RandomScenario::CheckRead(SimulatedMaster& master) {
  const uint64_t preceding_count = observed_count_;
  if (!(co_await master.node->WaitForReadIndex(world_.GetTime() + 2s)).ok()) co_return;
  const uint64_t command_count = master.state_machine->GetSummary().command_count;
  EXPECT_GE(command_count, preceding_count) << "stale read: name=" << master.member.name;
  observed_count_ = std::max(observed_count_, command_count);
}

Task<> RandomScenario::ReplaceMember(SimulatedMaster& leader, std::string old_name,
                                     Member new_member) {
  const absl::Status status = co_await leader.node->ReplaceMember(
      old_name, new_member, leader.process->GetRuntime().GetTime() + 5s);
  spdlog::info("replace {} by {}: {}", old_name, new_member.name, status.ToString());
}

void RandomScenario::InjectFault() {
  SimulatedMaster* leader = group_.FindLeader();
  SimulatedMaster& master =
      leader != nullptr && random_.DrawBernoulli(0.4) ? *leader : random_.ChooseElement(masters_);
  const uint64_t fault = random_.GetBelow(16);
  spdlog::info("fault {}: name={} time_ms={}", fault, master.member.name,
               ToMilliseconds(world_.GetTime().time_since_epoch()));
  switch (fault) {
    case 0:
      return master.host.KillProcesses();
    case 1:
      return master.host.CutPower();
    case 2:
      return group_.Start(master);
    case 3:
      for (SimulatedMaster& other : masters_) other.host.CutPower();
      for (SimulatedMaster& other : masters_) {
        if (&other != &master) group_.Start(other);
      }
      return;
    case 4:
      if (master.IsRunning() && !master.process->IsPaused()) master.process->Pause();
      return;
    case 5:
    case 6:
      return InjectNetworkFault(master);
    case 7:
      return InjectDiskFault(master);
    case 8:
    case 9:
      return LoseState(master);
    case 10:
      for (SimulatedMaster& other : masters_)
        old_images_[other.member.name] = other.disk.SaveImage();
      return;
    case 11:
      return StartReplacement();
    case 12:
      return StartStoppedMasters();
    case 13:
      return world_.GetNetwork().HealPartitions();
    default:
      return EndFaults();
  }
}

void RandomScenario::InjectNetworkFault(SimulatedMaster& master) {
  NetworkFabric& network = world_.GetNetwork();
  const std::string& other_name = random_.ChooseElement(masters_).member.name;
  switch (random_.GetBelow(5)) {
    case 0:
      return network.IsolateHost(master.member.name);
    case 1:
      return network.PartitionOneWay(master.member.name, other_name);
    case 2:
      return master.host.ResetConnections();
    case 3:
      network.GetConditions() = {.delay_probability = 0.05,
                                 .max_delay = max_fault_interval_,
                                 .stream_reset_probability = 0.005};
      return;
    default:
      std::array<std::vector<std::string>, 2> sides;
      for (SimulatedMaster& other : masters_)
        sides[random_.GetBelow(2)].push_back(other.member.name);
      return network.Partition(sides[0], sides[1]);
  }
}

void RandomScenario::InjectDiskFault(SimulatedMaster& master) {
  DiskConditions& conditions = master.disk.GetConditions();
  switch (random_.GetBelow(5)) {
    case 0:
      conditions.is_stalled = true;
      break;
    case 1:
      conditions.is_full = true;
      break;
    case 2:
      conditions.slowdown_factor = 100;
      break;
    case 3:
      conditions.failing_sync_count = 1;
      break;
    default:
      // Errors that persist during a start count as damage.
      if (master_with_lost_state_ != nullptr) return;
      master_with_lost_state_ = &master;
      conditions.error_probability = 0.2;
  }
}

void RandomScenario::LoseState(SimulatedMaster& master) {
  if (master_with_lost_state_ != nullptr && master_with_lost_state_ != &master) return;
  master_with_lost_state_ = &master;
  const uint64_t kind = random_.GetBelow(5);
  spdlog::info("state loss {}: name={}", kind, master.member.name);
  if (kind == 0) return DamageFile(master.disk);
  master.host.CutPower();
  const auto image = old_images_.find(master.member.name);
  if (kind == 1 || image == old_images_.end()) {
    master.disk.Wipe();
  } else {
    master.disk.RestoreImage(image->second);
  }
  group_.Start(master);
}

void RandomScenario::DamageFile(SimulatedDisk& disk) {
  const std::vector<std::string> paths = disk.ListFiles();
  if (paths.empty()) return;
  const std::string& path = random_.ChooseElement(paths);
  const uint64_t offset = random_.GetLogUniform(disk.ReadFile(path)->size() + 1) - 1;
  switch (random_.GetBelow(4)) {
    case 0:
      EXPECT_OK(disk.FlipBit(path, offset));
      break;
    case 1:
      EXPECT_OK(disk.RemoveFile(path));
      break;
    case 2:
      EXPECT_OK(disk.TruncateFile(path, offset));
      break;
    default:
      EXPECT_OK(disk.OverwriteBytes(path, offset / 4096 * 4096, std::string(4096, '\0')));
  }
}

void RandomScenario::StartReplacement() {
  SimulatedMaster* leader = group_.FindLeader();
  if (leader == nullptr || masters_.size() >= member_count_ + 4) return;
  const std::vector<MemberStatus> statuses = leader->node->GetMemberStatuses();
  SimulatedMaster& learner = group_.AddMaster();
  group_.Start(learner);
  leader->process->GetRuntime().Spawn(
      ReplaceMember(*leader, random_.ChooseElement(statuses).member.name, learner.member));
}

void RandomScenario::StartStoppedMasters() {
  for (SimulatedMaster& master : masters_) {
    if (!master.IsRunning() || !master.start_status.value_or(absl::OkStatus()).ok()) {
      group_.Start(master);
    } else if (master.process->IsPaused()) {
      master.process->Resume();
    }
  }
}

void RandomScenario::EndFaults() {
  world_.GetNetwork().HealPartitions();
  world_.GetNetwork().GetConditions() = {};
  for (SimulatedMaster& master : masters_) master.disk.GetConditions() = {};
  StartStoppedMasters();
}

void RandomScenario::Converge() {
  // A restart makes a master find any damage to its files.
  for (SimulatedMaster& master : masters_) {
    if (&master == master_with_lost_state_) group_.Start(master);
  }
  world_.RunFor(5 * group_.GetOptions().settings.election_timeout);
  StartStoppedMasters();
  ASSERT_TRUE(group_.WaitUntilConverged(1min));
  master_with_lost_state_ = nullptr;
  EXPECT_GE(group_.WaitForLeader().state_machine->GetSummary().command_count, observed_count_);
}

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(PaxosNodeRandomTest, KeepsSafetyUnderFaultsAndProgressesAfterThem) {
  const uint64_t first_seed = GetEnvironmentNumber("PAXOS_FIRST_SEED", 1);
  const uint64_t seed_count = GetEnvironmentNumber("PAXOS_SEED_COUNT", 60);
  for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(absl::StrFormat("replay with PAXOS_FIRST_SEED=%d PAXOS_SEED_COUNT=1", seed));
    RandomScenario(seed).Run();
  }
}

}  // namespace
}  // namespace rackfs::paxos
