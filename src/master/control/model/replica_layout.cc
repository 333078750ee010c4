#include "master/control/model/replica_layout.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "common/check.h"
#include "common/replica_digest.h"
#include "master/control/placement/stripe_planner.h"

namespace rackfs {
namespace {

// Half of the tolerance of the Rebalancer, relative to a disk's share.
constexpr double kBalanceMargin = 0.05;

// Slow enough for the base sets of the active copysets.
constexpr Duration kSampleInterval = 3s;

}  // namespace

ReplicaLayout::ReplicaLayout(const ClusterModel::Options& options,
                             const std::vector<uint64_t>& disk_capacities, size_t sample_count,
                             bool has_parity)
    : cluster_(options),
      samples_(sample_count),
      samples_by_disk_(GetCatalog().GetDiskCount()),
      has_parity_(has_parity),
      copysets_(GetCatalog(), cluster_.GetPlacement()),
      stripes_(GetCatalog(), samples_) {
  for (DiskIndex disk = 0; disk < GetCatalog().GetDiskCount(); ++disk) {
    cluster_.SetCapacity(disk, disk_capacities[disk % disk_capacities.size()]);
    disks_.push_back(GetCatalog().GetDisk(disk));
  }
  if (has_parity) copysets_.SetUnprotectedChunkCount(0);
  std::vector<SampleIndex> samples(sample_count);
  std::iota(samples.rbegin(), samples.rend(), 0);
  WriteSamples(std::move(samples));
}

void ReplicaLayout::SetCondition(DiskIndex disk, DiskCondition condition) {
  disks_[disk].condition = condition;
  disks_[disk].is_reachable = condition == DiskCondition::kHealthy;
  cluster_.GetCatalog().PutDisk(disk, disks_[disk]);
}

void ReplicaLayout::AddReplacement(DiskIndex failed_disk) {
  const auto disk = static_cast<DiskIndex>(disks_.size());
  const DiskView failed_view = disks_[failed_disk];
  disks_.push_back({.rack = failed_view.rack,
                    .zone = failed_view.zone,
                    .server = failed_view.server,
                    .capacity_bytes = failed_view.capacity_bytes,
                    .available_bytes = failed_view.capacity_bytes});
  samples_by_disk_.emplace_back();
  cluster_.GetCatalog().PutDisk(disk, disks_.back());
}

DiskList ReplicaLayout::ListLiveDisks(SampleIndex sample) const {
  DiskList disks;
  std::ranges::copy_if(samples_[sample], std::back_inserter(disks),
                       [&](DiskIndex disk) { return IsAlive(disk); });
  return disks;
}

std::vector<SampleIndex> ReplicaLayout::ListSamples(DiskIndex disk) {
  std::vector<SampleIndex>& samples = samples_by_disk_[disk];
  std::ranges::sort(samples);
  samples.erase(std::ranges::unique(samples).begin(), samples.end());
  std::erase_if(
      samples, [&](SampleIndex sample) { return std::ranges::count(samples_[sample], disk) == 0; });
  return samples;
}

void ReplicaLayout::MoveReplica(SampleIndex sample, DiskIndex source, DiskIndex destination) {
  std::ranges::replace(samples_[sample], source, destination);
  samples_by_disk_[destination].push_back(sample);
  ChangeUsedBytes(source, -int64_t{kSampleBytes});
  ChangeUsedBytes(destination, kSampleBytes);
}

void ReplicaLayout::RebuildSample(SampleIndex sample) {
  DeleteSample(sample);
  StoreSample(sample, PlaceBeside(stripes_.GetOccupancy(sample)));
}

void ReplicaLayout::ReplaceOldData(double fraction, std::mt19937_64& random) {
  std::bernoulli_distribution is_replaced(fraction);
  const auto is_intact = [&](SampleIndex sample) {
    return ListLiveDisks(sample).size() == kReplicaCount;
  };
  std::vector<SampleIndex> free_samples;
  for (size_t index = 0; index < stripes_.GetStripes().size(); ++index) {
    if (!is_replaced(random) || !std::ranges::all_of(stripes_.GetStripes()[index], is_intact))
      continue;
    std::ranges::copy(stripes_.RemoveStripe(index), std::back_inserter(free_samples));
  }
  for (SampleIndex sample = 0; !has_parity_ && sample < samples_.size(); ++sample) {
    if (is_replaced(random) && is_intact(sample)) free_samples.push_back(sample);
  }
  for (const SampleIndex sample : free_samples) DeleteSample(sample);
  WriteSamples(std::move(free_samples));
}

void ReplicaLayout::Rebalance() {
  double total_capacity = 0;
  for (const DiskView& view : disks_) {
    if (view.is_reachable) total_capacity += static_cast<double>(view.capacity_bytes);
  }
  const double mean_used_fraction =
      static_cast<double>(samples_.size() * kReplicaCount * kSampleBytes) / total_capacity;
  const std::vector<CopysetEntry> entries = SortByCopyset();
  for (auto first = entries.begin(); first != entries.end();) {
    const auto end = std::find_if(first, entries.end(), [&](const CopysetEntry& entry) {
      return entry.first != first->first;
    });
    for (const DiskIndex source : Placement(samples_[first->second])) {
      if (TryMigration({first, end}, source, mean_used_fraction)) break;
    }
    first = end;
  }
}

size_t ReplicaLayout::CountCopysets() const {
  auto entries = SortByCopyset();
  return std::ranges::unique(entries, {}, [](const auto& entry) { return entry.first; }).begin() -
         entries.begin();
}

std::pair<double, double> ReplicaLayout::GetUsedRange() const {
  std::pair<double, double> range = {1, 0};
  for (const DiskView& view : disks_) {
    if (!view.is_reachable) continue;
    range = {std::min(range.first, view.GetUsedFraction()),
             std::max(range.second, view.GetUsedFraction())};
  }
  return range;
}

double ReplicaLayout::SampleLossProbability(size_t failure_count, std::mt19937_64& random) const {
  // Bit N of a mask is set if the server or disk is dead in trial N.
  constexpr int kTrialCount = 64;
  std::vector<uint64_t> server_masks(std::ranges::max(disks_, {}, &DiskView::server).server + 1);
  for (int trial = 0; trial < kTrialCount; ++trial) {
    const uint64_t bit = uint64_t{1} << trial;
    for (size_t count = 0; count < failure_count;) {
      uint64_t& mask = server_masks[random() % server_masks.size()];
      count += (mask & bit) == 0 ? 1 : 0;
      mask |= bit;
    }
  }
  std::vector<uint64_t> masks;
  masks.reserve(disks_.size());
  for (const DiskView& view : disks_)
    masks.push_back(view.is_reachable ? server_masks[view.server] : UINT64_MAX);
  uint64_t lossy_trials = 0;
  for (const auto& [first, second, third] : samples_) {
    lossy_trials |= masks[first] & masks[second] & masks[third];
  }
  return std::popcount(lossy_trials) / double{kTrialCount};
}

void ReplicaLayout::ChangeUsedBytes(DiskIndex disk, int64_t byte_delta) {
  DiskView& view = disks_[disk];
  RACKFS_CHECK(std::cmp_less_equal(byte_delta, view.available_bytes));
  view.available_bytes -= byte_delta;
  view.stored_bytes += byte_delta;
  // The reserve takes the copies that are already running.
  view.is_full = view.available_bytes < uint64_t{16} * kSampleBytes;
  cluster_.GetCatalog().PutDisk(disk, view);
}

void ReplicaLayout::DeleteSample(SampleIndex sample) {
  for (const DiskIndex disk : samples_[sample]) ChangeUsedBytes(disk, -int64_t{kSampleBytes});
}

void ReplicaLayout::WriteSamples(std::vector<SampleIndex> free_samples) {
  const auto store_next_sample = [&](const Placement& placement) {
    const SampleIndex sample = free_samples.back();
    free_samples.pop_back();
    StoreSample(sample, placement);
    return StripePlan::Member{sample, kSampleBytes, GetServerSet(GetCatalog(), placement)};
  };
  StripePlanner planner(stripes_.GetCapacity().ChooseShape().value_or(StripeShape()));
  while (!free_samples.empty()) {
    write_time_ += kSampleInterval;
    const StripePlan::Member data =
        store_next_sample(copysets_.ChoosePlacement(write_time_, kSampleBytes, {}).value());
    if (!has_parity_ || free_samples.size() < kStripeParityCount) continue;
    const std::optional<StripePlan> plan =
        planner.AddPlan({.members = {data}, .is_required = true});
    if (!plan) continue;
    std::vector<SampleIndex> members;
    std::vector<ServerSet> servers;
    const auto add_member = [&](const StripePlan::Member& member) {
      members.push_back(static_cast<SampleIndex>(member.chunk_id));
      servers.push_back(member.servers);
    };
    std::ranges::for_each(plan->members, add_member);
    for (size_t count = 0; count < kStripeParityCount; ++count) {
      add_member(store_next_sample(PlaceBeside(StripeOccupancy(servers))));
    }
    stripes_.AddStripe(std::move(members));
  }
}

void ReplicaLayout::StoreSample(SampleIndex sample, const Placement& placement) {
  samples_[sample] = placement;
  for (const DiskIndex disk : placement) {
    samples_by_disk_[disk].push_back(sample);
    ChangeUsedBytes(disk, kSampleBytes);
  }
}

ReplicaLayout::Placement ReplicaLayout::PlaceBeside(const StripeOccupancy& occupancy) {
  const StripeShape shape = stripes_.GetCapacity().ChooseShape().value_or(StripeShape());
  return PlaceParityMember(GetCatalog(), cluster_.GetPlacement(), occupancy, shape.spread).value();
}

std::vector<ReplicaLayout::CopysetEntry> ReplicaLayout::SortByCopyset() const {
  std::vector<CopysetEntry> entries;
  entries.reserve(samples_.size());
  for (SampleIndex sample = 0; sample < samples_.size(); ++sample) {
    uint64_t key = 0;
    for (const DiskIndex disk : samples_[sample]) key += HashReplica(disk, disks_.size());
    entries.emplace_back(key, sample);
  }
  std::ranges::sort(entries);
  return entries;
}

bool ReplicaLayout::TryMigration(std::span<const CopysetEntry> copyset, DiskIndex source,
                                 double mean_used_fraction) {
  const auto get_excess = [&](DiskIndex disk) {
    return disks_[disk].GetUsedFraction() / mean_used_fraction - 1;
  };
  DiskList kept_disks = ListLiveDisks(copyset.front().second);
  if (get_excess(source) <= 0 || kept_disks.size() < kReplicaCount) return false;
  kept_disks.erase(std::ranges::find(kept_disks, source));
  const DiskIndex destination =
      std::ranges::min(GetPolicy().FindSubstitutes(kept_disks), {}, get_excess);
  if (get_excess(destination) >= (get_excess(source) > kBalanceMargin ? 0 : -kBalanceMargin)) {
    return false;
  }
  for (const auto& [key, sample] : copyset) {
    if (get_excess(source) <= -kBalanceMargin || get_excess(destination) >= kBalanceMargin) break;
    if (stripes_.FindConflicts(sample, kept_disks, {source, destination}).empty()) {
      MoveReplica(sample, source, destination);
    }
  }
  return true;
}

}  // namespace rackfs
