#include "master/control/model/write_model.h"

#include <algorithm>
#include <map>
#include <random>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "master/control/model/encoding_model.h"
#include "master/control/placement/active_copysets.h"
#include "master/control/placement/stripe_planner.h"
#include "master/control/placement/stripe_vacancy.h"

namespace rackfs {
namespace {

// These follow the StripeEncoder with the default parity.interval.
constexpr Duration kPassInterval = 30s;
constexpr int kPassesPerCompletePass = 10;

class WriteModel {
 public:
  explicit WriteModel(const WriteModelOptions& options)
      : options_(options),
        cluster_(options.cluster),
        catalog_(cluster_.GetCatalog()),
        copysets_(catalog_, cluster_.GetPlacement()),
        shape_(SpreadCapacity(catalog_).ChooseShape().value()),
        encoding_(options_, catalog_),
        random_(~options.cluster.seed) {}

  WriteModelResult Run() && {
    WriteModelResult sums;
    double sample_count = 0;
    for (int pass = 1; now_.time_since_epoch() < options_.duration; ++pass) {
      if (options_.uses_active_copysets) {
        copysets_.SetUnprotectedChunkCount(unprotected_count_);
      } else {
        cluster_.GetPlacement().SetUnprotectedChunkCount(unprotected_count_);
      }
      WriteUntil(now_ + kPassInterval);
      for (const StripePlan& plan : encoding_.AdvanceTime(now_)) FinishJob(plan);
      StartJobs(/*is_complete_pass=*/pass % kPassesPerCompletePass == 0);
      encoding_.StartReplacements();
      if (now_.time_since_epoch() < options_.duration / 2) {
        stripe_count_ = encoded_count_ = replaced_count_ = 0;
        continue;
      }
      ++sample_count;
      sums.unprotected_chunk_count += static_cast<double>(unprotected_count_);
      sums.exposed_set_count += static_cast<double>(unprotected_counts_.size());
    }
    const double member_rate =
        static_cast<double>(options_.chunk_bytes) / (sample_count * ToSeconds(kPassInterval));
    return {
        sums.unprotected_chunk_count / sample_count, sums.exposed_set_count / sample_count,
        static_cast<double>(kStripeParityCount * stripe_count_) /
            static_cast<double>(encoded_count_),
        static_cast<double>(encoded_count_) * member_rate,
        static_cast<double>(replaced_count_ * EncodingModel::kReplacedMemberCount) * member_rate};
  }

 private:
  void WriteUntil(TimePoint end_time) {
    const double interval_seconds =
        static_cast<double>(options_.chunk_bytes) / options_.write_bytes_per_second;
    std::exponential_distribution<double> open_seconds(
        1 / (interval_seconds * static_cast<double>(options_.open_chunk_count)));
    for (; allocation_time_ < end_time; allocation_time_ += FromSeconds(interval_seconds)) {
      while (!open_chunks_.empty() && open_chunks_.begin()->first <= allocation_time_) {
        const PlacementPolicy::Placement disks =
            open_chunks_.extract(open_chunks_.begin()).mapped();
        ChangeOpenCount(disks, -1);
        waiting_chunks_[next_chunk_id_++] = GetServerSet(catalog_, disks);
      }
      const PlacementPolicy::Placement disks =
          copysets_.ChoosePlacement(allocation_time_, options_.chunk_bytes, {}).value();
      ChangeOpenCount(disks, 1);
      open_chunks_.emplace(allocation_time_ + FromSeconds(open_seconds(random_)), disks);
      ++unprotected_counts_[GetServerSet(catalog_, disks)];
      ++unprotected_count_;
    }
    now_ = end_time;
  }

  void ChangeOpenCount(const PlacementPolicy::Placement& disks, int delta) {
    for (const DiskIndex disk : disks) {
      DiskView view = catalog_.GetDisk(disk);
      view.open_chunk_count += delta;
      if (delta < 0) view.available_bytes -= options_.chunk_bytes;
      catalog_.PutDisk(disk, view);
    }
  }

  void FinishJob(const StripePlan& plan) {
    if (plan.members.empty()) {
      ++replaced_count_;
      return;
    }
    for (const StripePlan::Member& member : plan.members) {
      if (--unprotected_counts_[member.servers] == 0) unprotected_counts_.erase(member.servers);
    }
    unprotected_count_ -= plan.members.size();
    encoded_count_ += plan.members.size();
    ++stripe_count_;
  }

  void StartJobs(bool is_complete_pass) {
    StripePlanner planner(shape_);
    for (auto chunk = waiting_chunks_.begin();
         chunk != waiting_chunks_.end() && encoding_.HasFreeSlot();) {
      const ChunkId chunk_id = chunk->first;
      if (auto plan = planner.AddPlan({.members = {{chunk_id, options_.chunk_bytes, chunk->second}},
                                       .is_required = true})) {
        StartJob(*std::move(plan));
      }
      chunk = waiting_chunks_.upper_bound(chunk_id);
    }
    if (!is_complete_pass) return;
    for (StripePlan& plan : planner.TakeRemainingPlans()) {
      if (encoding_.HasFreeSlot()) StartJob(std::move(plan));
    }
  }

  void StartJob(StripePlan plan) {
    for (const StripePlan::Member& member : plan.members) waiting_chunks_.erase(member.chunk_id);
    encoding_.StartJob(std::move(plan));
  }

  const WriteModelOptions options_;
  ClusterModel cluster_;
  DiskCatalog& catalog_;
  ActiveCopysets copysets_;
  const StripeShape shape_;
  EncodingModel encoding_;
  std::mt19937_64 random_;
  TimePoint now_;
  TimePoint allocation_time_;
  ChunkId next_chunk_id_ = 1;
  // Ordered by their end.
  std::multimap<TimePoint, PlacementPolicy::Placement> open_chunks_;
  absl::btree_map<ChunkId, ServerSet> waiting_chunks_;
  absl::flat_hash_map<ServerSet, size_t> unprotected_counts_;
  size_t unprotected_count_ = 0;
  size_t encoded_count_ = 0;
  size_t stripe_count_ = 0;
  size_t replaced_count_ = 0;
};

}  // namespace

WriteModelResult SimulateWrites(const WriteModelOptions& options) {
  return WriteModel(options).Run();
}

VacancyResult SimulateVacancy(size_t data_count, Duration chunk_lifetime, uint64_t seed) {
  constexpr int kStepCount = 1'000'000;
  // Short against both the time between two deletions and the age limit.
  const Duration step = std::min<Duration>(chunk_lifetime / (100 * data_count), 12h);
  std::mt19937_64 random(seed);
  size_t vacant_count = 0;
  Duration vacancy_age{};
  double vacant_sum = 0;
  double replacement_count = 0;
  for (int count = 0; count < kStepCount; ++count) {
    if (vacant_count > 0) vacancy_age += step;
    vacant_count += std::binomial_distribution<size_t>(
        data_count - vacant_count, ToSeconds(step) / ToSeconds(chunk_lifetime))(random);
    if (IsReplacementDue(data_count, vacant_count, vacancy_age)) {
      vacant_count = 0;
      vacancy_age = {};
      ++replacement_count;
    }
    vacant_sum += static_cast<double>(vacant_count);
  }
  return {vacant_sum / kStepCount / static_cast<double>(data_count),
          replacement_count / kStepCount / ToSeconds(step)};
}

}  // namespace rackfs
