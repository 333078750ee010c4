#include "simulation/harness/open_loop_load.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/check.h"
#include "common/status.h"
#include "runtime/synchronization.h"

namespace rackfs {
namespace {

constexpr uint64_t kClientLinkFactor = 10;

Task<absl::Status> WriteRecords(ClientCore& client, std::string path, Buffer record,
                                uint64_t record_count) {
  const std::shared_ptr<StreamWriter> writer = client.CreateFile({.path = std::move(path)});
  for (; record_count > 0; --record_count) CO_RETURN_IF_ERROR(co_await writer->Write(record));
  co_return (co_await writer->Close({})).status();
}

}  // namespace

Duration ComputeLatencyQuantile(std::vector<RequestOutcome> outcomes, double fraction) {
  if (outcomes.empty()) return {};
  std::ranges::sort(outcomes, {}, &RequestOutcome::latency);
  return outcomes[static_cast<size_t>(std::ceil(fraction * std::ssize(outcomes))) - 1].latency;
}

OpenLoopLoad::OpenLoopLoad(SimulatedCluster& cluster, const OpenLoopLoadOptions& options)
    : world_(cluster.GetWorld()),
      options_(options),
      record_(Buffer::AllocateZeroed(options.request_bytes)),
      clients_(options.host_count * options.team_count) {
  const ClientNode administrator = cluster.StartClient("load-administrator");
  std::vector<std::pair<ClientNode, Promise<absl::Status>>> uploads;
  for (size_t team = 0; team < options.team_count; ++team) {
    const AccessKey key =
        administrator.RunTask(administrator.core->CreateTeam(absl::StrCat("team", team))).value();
    for (size_t host = 0; host < options.host_count; ++host) {
      const std::string name = absl::StrFormat("load%d-%d", host, team);
      clients_[host * options.team_count + team] = cluster.StartClient(
          name, 60s, {key.access_key, key.secret_key}, SimulatedCluster::GetRackName(host));
      NetworkInterface& interface = GetClient(host, team).process->GetHost().GetInterface();
      interface.egress.bytes_per_second = interface.ingress.bytes_per_second =
          kClientLinkFactor * cluster.GetOptions().bandwidth.host_bandwidth;
    }
    for (size_t file = 0; file < options.files_per_team; ++file) {
      const ClientNode& client = GetClient(file % options.host_count, team);
      uploads.emplace_back(client,
                           StartTask(client.process->GetRuntime(),
                                     WriteRecords(*client.core, GetPath(team, file), record_,
                                                  options.file_bytes / record_.size())));
    }
  }
  for (const auto& [client, status] : uploads) {
    RACKFS_CHECK(client.RunTask(status.TakeValue()) == absl::OkStatus());
  }
}

std::string OpenLoopLoad::GetPath(size_t team_index, size_t file_index) {
  return absl::StrFormat("/team%d/file%d", team_index, file_index);
}

void OpenLoopLoad::OfferLoad(double bytes_per_second, Duration duration) {
  ArrivalSchedule schedule({.seed = world_.GetRandom().GetBits(),
                            .team_count = options_.team_count,
                            .files_per_team = options_.files_per_team,
                            .arrivals_per_second = bytes_per_second / options_.request_bytes,
                            .read_fraction = options_.read_fraction});
  const TimePoint start_time = world_.GetTime();
  while (true) {
    const Arrival arrival = schedule.TakeArrival();
    const Duration elapsed_time = std::min(FromSeconds(arrival.seconds), duration);
    world_.RunFor(start_time + elapsed_time - world_.GetTime());
    if (elapsed_time == duration) return;
    const ClientNode& client =
        GetClient(world_.GetRandom().GetBits() % options_.host_count, arrival.team_index);
    ++pending_count_;
    client.process->GetRuntime().Spawn(RunRequest(*client.core, arrival));
  }
}

std::vector<RequestOutcome> OpenLoopLoad::TakeOutcomes() {
  while (pending_count_ > 0) world_.RunFor(100ms);
  const std::deque<RequestOutcome> outcomes = std::exchange(outcomes_, {});
  return {outcomes.begin(), outcomes.end()};
}

Task<absl::Status> OpenLoopLoad::ReadRange(ClientCore& client, std::string path,
                                           uint64_t offset) const {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await client.OpenRefusableStream(
                                             std::move(path), {offset, record_.size()}));
  for (uint64_t byte_count = 0; byte_count < record_.size();) {
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await reader->ReadNext());
    RACKFS_CHECK(!data.empty());
    byte_count += data.size();
  }
  co_return absl::OkStatus();
}

Task<> OpenLoopLoad::RunRequest(ClientCore& client, Arrival arrival) {
  RequestOutcome& outcome = outcomes_.emplace_back(RequestOutcome{.is_read = arrival.is_read,
                                                                  .team_index = arrival.team_index,
                                                                  .start_time = world_.GetTime()});
  std::string path = GetPath(arrival.team_index, arrival.file_index);
  if (arrival.is_read) {
    const uint64_t record_index = arrival.random_bits % (options_.file_bytes / record_.size());
    outcome.status = co_await ReadRange(client, std::move(path), record_index * record_.size());
  } else {
    outcome.status = (co_await client.AppendRecord(std::move(path), record_)).status();
  }
  outcome.latency = world_.GetTime() - outcome.start_time;
  --pending_count_;
}

}  // namespace rackfs
