#include "simulation/harness/open_loop_load.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <absl/algorithm/container.h>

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

Task<absl::Status> ReadRange(ClientCore& client, std::string path, FileRange range) {
  CO_ASSIGN_OR_RETURN(const auto reader,
                      co_await client.OpenRefusableStream(std::move(path), range));
  for (uint64_t byte_count = 0; byte_count < range.length;) {
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await reader->ReadNext());
    RACKFS_CHECK(!data.empty());
    byte_count += data.size();
  }
  co_return absl::OkStatus();
}

// Returns the number of small requests for each large one.
uint64_t GetSmallRequestRatio(const OpenLoopLoadOptions& options) {
  return options.small_request_bytes == 0 ? 0 : options.request_bytes / options.small_request_bytes;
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
          name, 60s, {key.access_key, key.secret_key},
          options.has_remote_hosts ? "clients" : SimulatedCluster::GetRackName(host));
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
  RunSchedule(bytes_per_second, duration, std::identity());
}

void OpenLoopLoad::OfferTeamLoads(const std::vector<double>& bytes_per_second, Duration duration) {
  std::mt19937_64 random(world_.GetRandom().GetBits());
  std::discrete_distribution<size_t> team_index(bytes_per_second.begin(), bytes_per_second.end());
  RunSchedule(absl::c_accumulate(bytes_per_second, 0.0), duration,
              [&](size_t /*unused*/) { return team_index(random); });
}

void OpenLoopLoad::KeepBytesPending(uint64_t byte_count, Duration duration) {
  ArrivalSchedule schedule = CreateSchedule(/*bytes_per_second=*/1);
  for (const TimePoint end_time = world_.GetTime() + duration; world_.GetTime() < end_time;) {
    while (pending_bytes_ < byte_count) StartRequest(schedule.TakeArrival());
    world_.RunFor(1ms);
  }
}

std::vector<RequestOutcome> OpenLoopLoad::TakeOutcomes() {
  while (pending_bytes_ > 0) world_.RunFor(100ms);
  const std::deque<RequestOutcome> outcomes = std::exchange(outcomes_, {});
  return {outcomes.begin(), outcomes.end()};
}

ArrivalSchedule OpenLoopLoad::CreateSchedule(double bytes_per_second) {
  const uint64_t ratio = GetSmallRequestRatio(options_);
  const double mean_bytes = (ratio == 0 ? 1.0 : 2.0) * options_.request_bytes / (ratio + 1);
  return ArrivalSchedule(
      {.seed = world_.GetRandom().GetBits(),
       .team_count = options_.team_count,
       .files_per_team = options_.files_per_team,
       .arrivals_per_second = bytes_per_second / mean_bytes / options_.requests_per_arrival,
       .read_fraction = options_.read_fraction});
}

void OpenLoopLoad::RunSchedule(double bytes_per_second, Duration duration,
                               const std::function<size_t(size_t)>& choose_team) {
  ArrivalSchedule schedule = CreateSchedule(bytes_per_second);
  const TimePoint start_time = world_.GetTime();
  while (true) {
    Arrival arrival = schedule.TakeArrival();
    const Duration elapsed_time = std::min(FromSeconds(arrival.seconds), duration);
    world_.RunFor(start_time + elapsed_time - world_.GetTime());
    if (elapsed_time == duration) return;
    arrival.team_index = choose_team(arrival.team_index);
    StartRequest(arrival);
  }
}

void OpenLoopLoad::StartRequest(const Arrival& arrival) {
  const ClientNode& client =
      GetClient(world_.GetRandom().GetBits() % options_.host_count, arrival.team_index);
  const uint64_t ratio = GetSmallRequestRatio(options_);
  const bool is_small = ratio > 0 && world_.GetRandom().GetBits() % (ratio + 1) > 0;
  const uint64_t byte_count = is_small ? options_.small_request_bytes : options_.request_bytes;
  for (size_t index = 0; index < options_.requests_per_arrival; ++index) {
    pending_bytes_ += byte_count;
    client.process->GetRuntime().Spawn(RunRequest(*client.core, arrival, byte_count));
  }
}

Task<> OpenLoopLoad::RunRequest(ClientCore& client, Arrival arrival, uint64_t byte_count) {
  RequestOutcome& outcome = outcomes_.emplace_back(RequestOutcome{.is_read = arrival.is_read,
                                                                  .team_index = arrival.team_index,
                                                                  .byte_count = byte_count,
                                                                  .start_time = world_.GetTime()});
  std::string path = GetPath(arrival.team_index, arrival.file_index);
  const FileRange range{arrival.random_bits % (options_.file_bytes / byte_count) * byte_count,
                        byte_count};
  const Buffer data = record_.Slice(0, byte_count);
  if (arrival.is_read && options_.uses_range_calls) {
    outcome.status = (co_await client.ReadFile(std::move(path), range)).status();
  } else if (arrival.is_read) {
    outcome.status = co_await ReadRange(client, std::move(path), range);
  } else if (options_.writes_whole_files) {
    outcome.status =
        (co_await client.WriteFile({.path = std::move(path), .overwrite = true}, data)).status();
  } else if (options_.uses_range_calls) {
    outcome.status = (co_await client.WriteAt(std::move(path), range.offset, data)).status();
  } else {
    outcome.status = (co_await client.AppendRecord(std::move(path), data)).status();
  }
  outcome.latency = world_.GetTime() - outcome.start_time;
  pending_bytes_ -= byte_count;
}

}  // namespace rackfs
