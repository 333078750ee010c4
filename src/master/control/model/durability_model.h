#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <vector>

#include "master/control/model/replica_layout.h"

namespace rackfs {

// Drives the placement policy, the chunk assessment and the repair scheduler through years of
// failures. docs/scale.md states the assumptions.
//
// Loss is too rare to be counted, so its expected number is estimated along the history: trial
// power cuts are drawn at random times, and each last replica adds its risk while it is exposed.
class DurabilityModel {
 public:
  struct Options {
    ClusterModel::Options cluster = {.rack_sizes = std::vector<size_t>(400, 30)};
    std::vector<uint64_t> disk_capacities = {14'000'000'000'000};
    // Includes the parity.
    size_t sample_count = 10'000'000;
    bool has_parity = false;
    // If false, repair ignores stripes.
    bool keeps_spread = true;
    // Yearly rates. The first two are for each disk.
    double disk_failure_rate = 0.02;
    double rot_rate = 0.1;
    double rack_loss_rate = 1;
    double power_cut_rate = 1;
    // The fraction of the servers that never returns from a power cut.
    double power_cut_fraction = 0.01;
    // The fraction of the data that is deleted and replaced by new data each year.
    double turnover_fraction = 0.1;
    Duration replacement_delay = 7 * 24h;
  };

  enum class IncidentKind { kDiskFailure, kRackLoss, kPowerCut };

  struct YearResult {
    // The fraction of the trial power cuts that would have destroyed all replicas of a sample.
    double power_cut_loss_probability = 0;
    // The expected number of losses from the failure or the rot of a last replica.
    double last_replica_loss_count = 0;
    // The expected number of samples that those failures, without the rot, lose.
    double last_replica_sample_count = 0;
    // For each IncidentKind, the times from a failure until all of its replicas were replaced.
    std::array<std::vector<double>, 3> repair_seconds;
    // These are as of the end of the year.
    SampleStripes::Summary stripes;
    size_t copyset_count = 0;
    double min_used_fraction = 0;
    double max_used_fraction = 0;
  };

  explicit DurabilityModel(const Options& options);

  const ReplicaLayout& GetLayout() const { return layout_; }
  YearResult RunYear();

 private:
  struct Incident {
    IncidentKind kind;
    TimePoint start_time;
    std::vector<DiskIndex> disks;
  };

  void ScheduleFailures(TimePoint end_time);
  void SchedulePoissonEvents(double yearly_rate, TimePoint end_time,
                             const std::function<void()>& event);
  DiskIndex DrawLiveDisk();
  // These two return live disks.
  std::vector<DiskIndex> DrawServers(size_t count);
  std::vector<DiskIndex> DrawRack();
  void StartIncident(IncidentKind kind, const std::vector<DiskIndex>& disks);
  void FailDisk(DiskIndex disk);
  void DeclareDead(DiskIndex disk);

  void AdvanceTime(TimePoint time);
  void RunRepairPass();
  void FinishTask(const RepairTask& task);
  void AssessSample(SampleIndex sample);

  const Options options_;
  ReplicaLayout layout_;
  const size_t disk_count_;
  const PowerCut power_cut_;
  BandwidthBudget budget_;
  RepairQueue queue_;
  RepairScheduler scheduler_;
  std::mt19937_64 random_;
  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::vector<Incident> incidents_;
  std::vector<bool> is_sample_busy_;
  // The samples that have one live replica, by its disk.
  std::map<DiskIndex, size_t> last_replica_counts_;
  bool is_pass_requested_ = false;
  YearResult result_;
};

}  // namespace rackfs
