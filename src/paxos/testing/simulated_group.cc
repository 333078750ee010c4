#include "paxos/testing/simulated_group.h"

#include <algorithm>
#include <cstdlib>

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "common/testing.h"

namespace rackfs::paxos {
namespace {

Task<> StartNode(SimulatedMaster& master) { master.start_status = co_await master.node->Start(); }

}  // namespace

SimulatedGroup::SimulatedGroup(size_t member_count, uint64_t seed)
    : keys_(*ClusterKeys::Create({std::string(32, 'k')})),
      options_{.cluster_id = "test"},
      world_(seed) {
  // SPDLOG_LEVEL=info shows the log of the masters.
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  while (masters_.size() < member_count) options_.initial_members.push_back(AddMaster().member);
}

SimulatedMaster& SimulatedGroup::AddMaster() {
  const std::string name = absl::StrFormat("m%d", masters_.size());
  const Member member{.name = name, .address = name + ":7000", .rack = "rack-" + name};
  SimulatedHost& host = world_.AddHost(name, member.rack);
  return masters_.emplace_back(SimulatedMaster{member, host, host.AddDisk(kDataDirectory)});
}

void SimulatedGroup::Start(SimulatedMaster& master) {
  master.host.KillProcesses();
  SimulatedProcess& process = master.host.StartProcess();
  master.process = &process;
  master.start_status.reset();
  Runtime& runtime = process.GetRuntime();
  const absl::StatusOr<std::shared_ptr<Disk>> disk = runtime.OpenDisk(kDataDirectory);
  if (!disk.ok()) {
    master.start_status = disk.status();
    process.Kill();
    return;
  }
  auto& server = process.CreateComponent<RpcServer>(
      runtime, keys_, RpcServerOptions{.address = master.member.address});
  RpcClient& client = CreateRpcClient(process);
  master.state_machine =
      &process.CreateComponent<HistoryStateMachine>(history_, snapshot_padding_bytes_);
  PaxosOptions options = options_;
  options.name = master.member.name;
  master.node = &process.CreateComponent<PaxosNode>(runtime, *disk, server, client,
                                                    *master.state_machine, std::move(options));
  EXPECT_OK(server.Start());
  runtime.Spawn(StartNode(master));
}

void SimulatedGroup::StartAll() {
  for (SimulatedMaster& master : masters_) Start(master);
}

RpcClient& SimulatedGroup::CreateRpcClient(SimulatedProcess& process) {
  return process.CreateComponent<RpcClient>(process.GetRuntime(),
                                            RpcClientOptions{.key = keys_.GetServerKey()});
}

SimulatedMaster* SimulatedGroup::FindLeader() {
  SimulatedMaster* leader = nullptr;
  Ballot ballot;
  for (SimulatedMaster& master : masters_) {
    if (!master.IsRunning() || master.process->IsPaused()) continue;
    const std::optional<Leadership> leadership = master.node->GetLeadership();
    if (leadership && leadership->ballot > ballot) {
      leader = &master;
      ballot = leadership->ballot;
    }
  }
  return leader;
}

SimulatedMaster& SimulatedGroup::WaitForLeader() {
  RACKFS_CHECK(world_.RunUntil([this] { return FindLeader() != nullptr; }, 1min));
  return *FindLeader();
}

std::vector<SimulatedMaster*> SimulatedGroup::GetFollowers() {
  std::vector<SimulatedMaster*> followers;
  for (SimulatedMaster& master : masters_) {
    if (master.IsRunning() && &master != FindLeader()) followers.push_back(&master);
  }
  return followers;
}

bool SimulatedGroup::WaitUntilConverged(Duration timeout) {
  const TimePoint deadline = world_.GetTime() + timeout;
  // The leader's view of a restarted member is current only after a heartbeat.
  do {
    world_.RunFor(options_.settings.election_timeout / 2);
  } while (!IsConverged() && world_.GetTime() < deadline);
  return IsConverged();
}

absl::StatusOr<std::string> SimulatedGroup::Propose(SimulatedMaster& master, std::string command,
                                                    Duration timeout) {
  return world_.RunTask(*master.process,
                        master.node->Propose(std::move(command), world_.GetTime() + timeout));
}

absl::Status SimulatedGroup::WaitForReadIndex(SimulatedMaster& master, Duration timeout) {
  return world_.RunTask(*master.process, master.node->WaitForReadIndex(world_.GetTime() + timeout));
}

void SimulatedGroup::CommitCommands(size_t count) {
  for (size_t index = 0; index < count; ++index) {
    ASSERT_OK(Propose(WaitForLeader(), world_.GetRandom().GetBytes(16)));
  }
}

bool SimulatedGroup::IsConverged() {
  const SimulatedMaster* leader = FindLeader();
  if (leader == nullptr) return false;
  return std::ranges::all_of(leader->node->GetMemberStatuses(), [&](const MemberStatus& status) {
    const SimulatedMaster& master =
        *std::ranges::find(masters_, status.member, &SimulatedMaster::member);
    return status.is_reachable && status.is_recovered && master.IsRunning() &&
           status.durable_log_index >= leader->node->GetAppliedIndex() &&
           master.state_machine->GetSummary() == leader->state_machine->GetSummary();
  });
}

std::vector<std::string> FindFiles(const SimulatedDisk& disk, std::string_view suffix) {
  std::vector<std::string> paths = disk.ListFiles();
  std::erase_if(paths, [&](const std::string& path) { return !path.ends_with(suffix); });
  return paths;
}

}  // namespace rackfs::paxos
