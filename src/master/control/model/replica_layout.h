#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <utility>
#include <vector>

#include "master/control/model/cluster_model.h"
#include "master/control/model/sample_stripes.h"
#include "master/control/placement/active_copysets.h"

namespace rackfs {

// The replica locations of a modelled cluster. A sample stands for several chunks that are placed
// and repaired together. A failed disk stays in a sample until its replica is replaced.
class ReplicaLayout {
 public:
  using Placement = PlacementPolicy::Placement;

  // Close to the largest length that the repair queue accepts.
  static constexpr uint32_t kSampleBytes = 4'000'000'000;

  // Disk N gets capacity N modulo the size of `disk_capacities`. With `has_parity`, the samples are
  // the data and parity members of stripes, except for a few that are written last.
  ReplicaLayout(const ClusterModel::Options& options, const std::vector<uint64_t>& disk_capacities,
                size_t sample_count, bool has_parity);

  const DiskCatalog& GetCatalog() { return cluster_.GetCatalog(); }
  const PlacementPolicy& GetPolicy() { return cluster_.GetPlacement(); }
  SampleStripes& GetStripes() { return stripes_; }
  const std::vector<DiskView>& GetDisks() const { return disks_; }
  bool IsAlive(DiskIndex disk) const { return disks_[disk].is_reachable; }
  bool IsEmpty(DiskIndex disk) const { return disks_[disk].stored_bytes == 0; }
  void SetCondition(DiskIndex disk, DiskCondition condition);

  // Adds an empty disk with a new index, and the server and capacity of `failed_disk`.
  void AddReplacement(DiskIndex failed_disk);

  size_t GetSampleCount() const { return samples_.size(); }
  const Placement& GetSample(SampleIndex sample) const { return samples_[sample]; }
  DiskList ListLiveDisks(SampleIndex sample) const;
  std::vector<SampleIndex> ListSamples(DiskIndex disk);
  void MoveReplica(SampleIndex sample, DiskIndex source, DiskIndex destination);

  // Replaces a sample that has no live replica by new data, or decodes it.
  void RebuildSample(SampleIndex sample);

  // Deletes `fraction` of the data, in whole stripes, and writes as much. It skips degraded data.
  void ReplaceOldData(double fraction, std::mt19937_64& random);

  // Applies the rule of the Rebalancer, without delay, to samples that have three live replicas.
  void Rebalance();

  size_t CountCopysets() const;

  // Returns the lowest and highest used fraction of the live disks.
  std::pair<double, double> GetUsedRange() const;

  // Draws 64 sets of `failure_count` servers, and returns the fraction of the sets that contain
  // all live replicas of some sample. Changes nothing.
  double SampleLossProbability(size_t failure_count, std::mt19937_64& random) const;

 private:
  // A hash of the copyset, and a sample.
  using CopysetEntry = std::pair<uint64_t, SampleIndex>;

  void ChangeUsedBytes(DiskIndex disk, int64_t byte_delta);
  void DeleteSample(SampleIndex sample);
  void WriteSamples(std::vector<SampleIndex> free_samples);
  void StoreSample(SampleIndex sample, const Placement& placement);
  Placement PlaceBeside(const StripeOccupancy& occupancy);

  std::vector<CopysetEntry> SortByCopyset() const;
  bool TryMigration(std::span<const CopysetEntry> copyset, DiskIndex source,
                    double mean_used_fraction);

  ClusterModel cluster_;
  // A copy of the catalog's views, in the form that AssessChunk() takes.
  std::vector<DiskView> disks_;
  std::vector<Placement> samples_;
  // May also list samples that have left the disk.
  std::vector<std::vector<SampleIndex>> samples_by_disk_;
  const bool has_parity_;
  ActiveCopysets copysets_;
  SampleStripes stripes_;
  TimePoint write_time_;
};

}  // namespace rackfs
