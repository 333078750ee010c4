#include "master/control/model/durability_model.h"

#include <algorithm>
#include <set>

#include "master/control/control_settings.h"

namespace rackfs {
namespace {

constexpr Duration kYear = 365 * 24h;

// The leader schedules whenever a task ends. Copying one sample takes at least 140 s.
constexpr Duration kPassInterval = 5s;

constexpr int kTrialRoundsPerYear = 32;

double ToYears(Duration duration) { return ToSeconds(duration) / ToSeconds(kYear); }

}  // namespace

DurabilityModel::DurabilityModel(const Options& options)
    : options_(options),
      layout_(options.cluster, options.disk_capacities, options.sample_count, options.has_parity),
      disk_count_(layout_.GetDisks().size()),
      power_cut_{disk_count_ / options.cluster.disks_per_server, options.power_cut_fraction},
      budget_(layout_.GetCatalog()),
      queue_(layout_.GetCatalog(), budget_),
      scheduler_(layout_.GetCatalog(), layout_.GetPolicy(), queue_, budget_,
                 options.has_parity && options.keeps_spread ? &layout_.GetStripes() : nullptr),
      random_(~options.cluster.seed),
      is_sample_busy_(options.sample_count) {}

DurabilityModel::YearResult DurabilityModel::RunYear() {
  const TimePoint end_time = now_ + kYear;
  ScheduleFailures(end_time);
  for (int round = 0; round < kTrialRoundsPerYear; ++round) {
    events_.emplace(now_ + Duration(random_() % kYear.count()), [this] {
      result_.power_cut_loss_probability +=
          layout_.SampleLossProbability(power_cut_.GetFailureCount(), random_) /
          kTrialRoundsPerYear;
    });
  }
  while (now_ < end_time) {
    const TimePoint event_time = events_.empty() ? end_time : events_.begin()->first;
    const TimePoint pass_time = incidents_.empty() ? event_time : now_ + kPassInterval;
    while (!events_.empty() && events_.begin()->first <= std::min(pass_time, end_time)) {
      const auto event = events_.extract(events_.begin());
      AdvanceTime(event.key());
      event.mapped()();
    }
    AdvanceTime(std::min(pass_time, end_time));
    RunRepairPass();
  }
  layout_.ReplaceOldData(options_.turnover_fraction, random_);
  layout_.Rebalance();
  result_.stripes = layout_.GetStripes().ComputeSummary(power_cut_);
  result_.copyset_count = layout_.CountCopysets();
  std::tie(result_.min_used_fraction, result_.max_used_fraction) = layout_.GetUsedRange();
  return std::exchange(result_, {});
}

void DurabilityModel::ScheduleFailures(TimePoint end_time) {
  SchedulePoissonEvents(options_.disk_failure_rate * static_cast<double>(disk_count_), end_time,
                        [this] { StartIncident(IncidentKind::kDiskFailure, {DrawLiveDisk()}); });
  SchedulePoissonEvents(options_.rack_loss_rate, end_time,
                        [this] { StartIncident(IncidentKind::kRackLoss, DrawRack()); });
  SchedulePoissonEvents(options_.power_cut_rate, end_time, [this] {
    StartIncident(IncidentKind::kPowerCut, DrawServers(power_cut_.GetFailureCount()));
  });
}

void DurabilityModel::SchedulePoissonEvents(double yearly_rate, TimePoint end_time,
                                            const std::function<void()>& event) {
  if (yearly_rate == 0) return;
  std::exponential_distribution<double> years_between_events(yearly_rate);
  for (double years = years_between_events(random_); years < ToYears(end_time - now_);
       years += years_between_events(random_)) {
    events_.emplace(now_ + FromSeconds(years * ToSeconds(kYear)), event);
  }
}

DiskIndex DurabilityModel::DrawLiveDisk() {
  while (true) {
    const auto disk = static_cast<DiskIndex>(random_() % layout_.GetDisks().size());
    if (layout_.IsAlive(disk)) return disk;
  }
}

std::vector<DiskIndex> DurabilityModel::DrawServers(size_t count) {
  std::set<ServerIndex> servers;
  while (servers.size() < count) servers.insert(layout_.GetDisks()[DrawLiveDisk()].server);
  std::vector<DiskIndex> disks;
  for (DiskIndex disk = 0; disk < layout_.GetDisks().size(); ++disk) {
    if (layout_.IsAlive(disk) && servers.contains(layout_.GetDisks()[disk].server))
      disks.push_back(disk);
  }
  return disks;
}

std::vector<DiskIndex> DurabilityModel::DrawRack() {
  const auto rack = static_cast<RackIndex>(random_() % options_.cluster.rack_sizes.size());
  std::vector<DiskIndex> disks;
  for (DiskIndex disk = 0; disk < layout_.GetDisks().size(); ++disk) {
    if (layout_.IsAlive(disk) && layout_.GetDisks()[disk].rack == rack) disks.push_back(disk);
  }
  return disks;
}

void DurabilityModel::StartIncident(IncidentKind kind, const std::vector<DiskIndex>& disks) {
  incidents_.emplace_back(kind, now_, disks);
  for (const DiskIndex disk : disks) {
    FailDisk(disk);
    events_.emplace(now_ + ControlSettings().dead_timeout, [this, disk] { DeclareDead(disk); });
    events_.emplace(now_ + options_.replacement_delay,
                    [this, disk] { layout_.AddReplacement(disk); });
  }
}

void DurabilityModel::FailDisk(DiskIndex disk) {
  layout_.SetCondition(disk, DiskCondition::kSuspect);
  last_replica_counts_.erase(disk);
  // Rot stays undetected for half a scrub period on average.
  const double rot_probability = options_.rot_rate * ToYears(ControlSettings().scrub_period / 2) *
                                 static_cast<double>(disk_count_) /
                                 static_cast<double>(options_.sample_count * kReplicaCount);
  for (const SampleIndex sample : layout_.ListSamples(disk)) {
    const DiskList live_disks = layout_.ListLiveDisks(sample);
    if (live_disks.empty()) AssessSample(sample);
    if (live_disks.size() != 1) continue;
    ++last_replica_counts_[live_disks.front()];
    result_.last_replica_loss_count += rot_probability;
  }
}

void DurabilityModel::DeclareDead(DiskIndex disk) {
  layout_.SetCondition(disk, DiskCondition::kDead);
  for (const SampleIndex sample : layout_.ListSamples(disk)) AssessSample(sample);
}

void DurabilityModel::AdvanceTime(TimePoint time) {
  const double failure_probability = options_.disk_failure_rate * ToYears(time - now_);
  for (const auto& [disk, sample_count] : last_replica_counts_) {
    result_.last_replica_loss_count += failure_probability;
    result_.last_replica_sample_count += failure_probability * static_cast<double>(sample_count);
  }
  now_ = time;
}

void DurabilityModel::RunRepairPass() {
  std::erase_if(incidents_, [&](const Incident& incident) {
    if (!std::ranges::all_of(incident.disks,
                             [&](DiskIndex disk) { return layout_.IsEmpty(disk); })) {
      return false;
    }
    result_.repair_seconds[static_cast<size_t>(incident.kind)].push_back(
        ToSeconds(now_ - incident.start_time));
    return true;
  });
  if (!std::exchange(is_pass_requested_, false)) return;
  for (const RackIndex rack : scheduler_.StartPass(now_, {1, 1, 1, 1, 1})) {
    while (const std::optional<RepairTask> task = scheduler_.CreateTask(rack)) {
      for (const ChunkId sample : task->chunk_ids) is_sample_busy_[sample] = true;
      events_.emplace(now_ + task->GetNominalDuration(), [this, task] { FinishTask(*task); });
    }
  }
  // Postponed groups resume only in a pass.
  is_pass_requested_ =
      budget_.GetPlannedRates().GetReservationCount() == 0 && queue_.GetChunkCount() > 0;
}

void DurabilityModel::FinishTask(const RepairTask& task) {
  budget_.GetPlannedRates().ReleaseRate(task.resources, task.bytes_per_second);
  const DiskIndex destination = *task.destination;
  const auto is_alive = [&](DiskIndex disk) { return layout_.IsAlive(disk); };
  for (const ChunkId chunk_id : task.chunk_ids) {
    const auto sample = static_cast<SampleIndex>(chunk_id);
    is_sample_busy_[sample] = false;
    layout_.GetStripes().ForgetCopy(sample);
    if (is_alive(destination) && std::ranges::any_of(task.sources, is_alive)) {
      const DiskList live_disks = layout_.ListLiveDisks(sample);
      if (live_disks.size() == 1 && --last_replica_counts_[live_disks.front()] == 0) {
        last_replica_counts_.erase(live_disks.front());
      }
      const DiskIndex failed_disk =
          std::ranges::max(layout_.GetSample(sample), {},
                           [&](DiskIndex disk) { return layout_.GetDisks()[disk].condition; });
      layout_.MoveReplica(sample, failed_disk, destination);
    }
    AssessSample(sample);
  }
}

void DurabilityModel::AssessSample(SampleIndex sample) {
  is_pass_requested_ = true;
  if (is_sample_busy_[sample]) return;
  // Later trials must not count the loss again.
  if (layout_.ListLiveDisks(sample).empty()) layout_.RebuildSample(sample);
  const auto [first, second, third] = layout_.GetSample(sample);
  const ChunkAssessment assessment =
      AssessChunk({.replicas = {{first}, {second}, {third}}}, layout_.GetDisks());
  if (assessment.request) {
    queue_.PutChunk(sample, ReplicaLayout::kSampleBytes, *assessment.request);
  } else {
    queue_.RemoveChunk(sample);
  }
}

}  // namespace rackfs
