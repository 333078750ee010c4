#include "master/control/repair/repair_scheduler.h"

#include <algorithm>
#include <cmath>
#include <set>

#include <gmock/gmock.h>

#include "master/control/model/cluster_model.h"

namespace rackfs {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::SizeIs;

// Disk N is on its own server in rack N.
class RepairSchedulerTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kChunkBytes = 256 * kMiB;

  std::vector<RepairTask> RunPass(const RepairScheduler::RateFractions& fractions = {1, 1, 1, 1,
                                                                                     1}) {
    std::vector<RepairTask> tasks;
    for (const RackIndex rack : scheduler_.StartPass(now_, fractions)) {
      while (auto task = scheduler_.CreateTask(rack)) tasks.push_back(*std::move(task));
    }
    return tasks;
  }

  ClusterModel model_{
      {.rack_sizes = std::vector<size_t>(5, 1),
       .bandwidths = {.host_bandwidth = 40'000'000, .disk_bandwidth = 1'000'000'000}}};
  DiskCatalog& catalog_ = model_.GetCatalog();
  BandwidthBudget budget_{catalog_};
  RepairQueue queue_{catalog_, budget_};
  RepairScheduler scheduler_{catalog_, model_.GetPlacement(), queue_, budget_};
  TimePoint now_;
};

TEST_F(RepairSchedulerTest, ServesTheLastReplicaFirstAndTheNextChunkOnCompletion) {
  queue_.PutChunk(1, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  queue_.PutChunk(2, kChunkBytes,
                  {.priority = RepairPriority::kLastReplica, .sources = {0}, .kept_disks = {0}});
  std::vector<RepairTask> tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_THAT(tasks[0].chunk_ids, ElementsAre(2));
  EXPECT_THAT(RunPass(), IsEmpty());

  budget_.GetPlannedRates().ReleaseRate(tasks[0].resources, tasks[0].bytes_per_second);
  tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_THAT(tasks[0].chunk_ids, ElementsAre(1));
  EXPECT_GE(tasks[0].destination, 2);
}

TEST_F(RepairSchedulerTest, RepairWithoutADestinationDemandsNothing) {
  for (DiskIndex disk = 0; disk < catalog_.GetDiskCount(); ++disk) {
    DiskView view = catalog_.GetDisk(disk);
    view.is_full = true;
    catalog_.PutDisk(disk, view);
  }
  queue_.PutChunk(1, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});

  ASSERT_THAT(RunPass(), IsEmpty());

  EXPECT_FALSE(budget_.GetRepairDemand().IsAnyExhausted(budget_.ListOutgoingResources(0)));
}

TEST_F(RepairSchedulerTest, DemandsTheSourceAndTheBusyDestinationsOfAWaitingRepair) {
  const RepairDemand& demand = budget_.GetRepairDemand();
  const ResourceList encoder = budget_.ListIncomingResources(2);
  const auto rate = static_cast<uint64_t>(GetMinCapacity(encoder));
  budget_.GetPlannedRates().AddRate(encoder, rate);
  queue_.PutChunk(1, kChunkBytes,
                  {.sources = {0}, .kept_disks = {0, 1}, .preferred_destination = 2});
  queue_.PutChunk(2, kChunkBytes,
                  {.priority = RepairPriority::kDrain, .sources = {3}, .kept_disks = {0, 1, 2}});
  ASSERT_THAT(RunPass(), SizeIs(1));
  EXPECT_TRUE(demand.IsAnyExhausted(budget_.ListOutgoingResources(0)));
  EXPECT_TRUE(demand.IsAnyExhausted(encoder));
  EXPECT_GT(demand.GetUsableFraction(budget_.ListOutgoingResources(0).back()), 0.9);
  EXPECT_FALSE(demand.IsAnyExhausted(budget_.ListOutgoingResources(3)));

  budget_.GetPlannedRates().SubtractRate(encoder, rate);
  ASSERT_THAT(RunPass(), SizeIs(1));
  RunPass();
  RunPass();
  EXPECT_FALSE(demand.IsAnyExhausted(budget_.ListOutgoingResources(0)));
  EXPECT_FALSE(demand.IsAnyExhausted(encoder));
}

TEST_F(RepairSchedulerTest, ServesAFailedDiskBeforeOtherLastReplicas) {
  for (const RackIndex rack : {0, 1}) {
    catalog_.PutDisk(1, {.rack = rack,
                         .server = 1,
                         .condition = DiskCondition::kDead,
                         .is_reachable = false,
                         .is_source_only = true});
    RepairRequest request = {.priority = RepairPriority::kLastReplica, .preferred_destination = 4};
    for (const ChunkId chunk_id : {1, 2, 3}) {
      request.sources = {chunk_id == 3 ? 1U : 0U};
      queue_.PutChunk(chunk_id, kChunkBytes, request);
    }
    const std::vector<RepairTask> tasks = RunPass();
    ASSERT_THAT(tasks, SizeIs(1));
    EXPECT_THAT(tasks[0].chunk_ids, ElementsAre(3));
    budget_.GetPlannedRates().ReleaseRate(tasks[0].resources, tasks[0].bytes_per_second);
  }
}

TEST(LargeRepairSchedulerTest, TaskCountGrowsWithTheDiskCount) {
  constexpr DiskIndex kDiskCount = 24'000;
  ClusterModel model({.rack_sizes = std::vector<size_t>(400, kDiskCount / 400),
                      .bandwidths = {.rack_bandwidth = 100'000'000'000}});
  BandwidthBudget budget(model.GetCatalog());
  RepairQueue queue(model.GetCatalog(), budget);
  RepairScheduler scheduler(model.GetCatalog(), model.GetPlacement(), queue, budget);
  for (DiskIndex disk = 0; disk < kDiskCount; ++disk) {
    queue.PutChunk(disk + 1, 256 * kMiB,
                   {.sources = {disk}, .kept_disks = {disk, (disk + kDiskCount / 2) % kDiskCount}});
  }
  size_t task_count = 0;
  for (const RackIndex rack : scheduler.StartPass(TimePoint(), {1, 1, 1, 1, 1})) {
    while (scheduler.CreateTask(rack)) ++task_count;
  }
  EXPECT_GT(task_count, 10'000);
}

TEST(LargeRepairSchedulerTest, PassOverADenseRackStartsWithItsLastReplicaAndServesEverySource) {
  constexpr DiskIndex kSourceCount = 100;
  constexpr DiskIndex kLastReplicaDisk = 50;
  ClusterModel model({.rack_sizes = std::vector<size_t>(40, kSourceCount),
                      .bandwidths = {.rack_bandwidth = 100'000'000'000}});
  BandwidthBudget budget(model.GetCatalog());
  RepairQueue queue(model.GetCatalog(), budget);
  RepairScheduler scheduler(model.GetCatalog(), model.GetPlacement(), queue, budget);
  for (DiskIndex disk = 0; disk < kSourceCount; ++disk) {
    const bool is_last = disk == kLastReplicaDisk;
    queue.PutChunk(disk + 1, is_last ? kMiB : 256 * kMiB,
                   {.priority = is_last ? RepairPriority::kLastReplica : RepairPriority::kRepair,
                    .sources = {disk},
                    .kept_disks = {disk, disk + kSourceCount}});
  }
  ASSERT_THAT(scheduler.StartPass(TimePoint(), {1, 1, 1, 1, 1}), ElementsAre(0));
  std::vector<DiskIndex> sources;
  while (const auto task = scheduler.CreateTask(0)) sources.push_back(task->sources.front());

  ASSERT_THAT(sources, SizeIs(kSourceCount));
  EXPECT_EQ(sources.front(), kLastReplicaDisk);
}

// All chunks are members of one stripe, so each avoids the destinations of the others.
class ExclusiveAdvisor final : public DestinationAdvisor {
 public:
  DiskList FindConflicts(ChunkId /*chunk_id*/, const DiskList& /*kept_disks*/,
                         const DiskList& candidates) const override {
    DiskList conflicts;
    for (const DiskIndex disk : candidates) {
      if (used_disks_.contains(disk)) conflicts.push_back(disk);
    }
    return conflicts.size() < candidates.size() ? conflicts : DiskList();
  }
  void RecordCopy(ChunkId /*chunk_id*/, DiskIndex destination) override {
    used_disks_.insert(destination);
  }

 private:
  std::set<DiskIndex> used_disks_;
};

TEST_F(RepairSchedulerTest, ChunksOfOneGroupAvoidTheirConflictsWhileTheyHaveAnotherDestination) {
  ExclusiveAdvisor advisor;
  RepairScheduler scheduler(catalog_, model_.GetPlacement(), queue_, budget_, &advisor);
  for (ChunkId id = 1; id <= 9; ++id) {
    queue_.PutChunk(id, kBlockBytes, {.sources = {0}, .kept_disks = {0, 1}});
  }
  std::vector<DiskIndex> destinations;
  scheduler.StartPass(now_, {1, 1, 1, 1, 1});
  while (const std::optional<RepairTask> task = scheduler.CreateTask(0)) {
    destinations.insert(destinations.end(), task->chunk_ids.size(), task->destination.value());
    budget_.GetPlannedRates().ReleaseRate(task->resources, task->bytes_per_second);
  }
  ASSERT_THAT(destinations, SizeIs(9));
  destinations.resize(3);
  EXPECT_THAT(destinations, ::testing::UnorderedElementsAre(2, 3, 4));
}

TEST_F(RepairSchedulerTest, ConcurrentTasksDivideTheRateAndOmitShortChunks) {
  for (ChunkId id = 1; id <= 4; ++id) {
    queue_.PutChunk(id, id == 1 ? kMiB : kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  }
  scheduler_.StartPass(now_, {1, 1, 1, 1, 1});
  const std::vector<RepairTask> tasks = scheduler_.CreateConcurrentTasks();
  ASSERT_THAT(tasks, SizeIs(3));
  for (const RepairTask& task : tasks) {
    EXPECT_NEAR(task.bytes_per_second, BandwidthBudget::kLinkFraction * 40e6 / 3, 1);
  }
  EXPECT_EQ(queue_.GetChunkCount(), 1);
}

TEST_F(RepairSchedulerTest, LastReplicaAndOccupiedLinkPreventConcurrentTasks) {
  queue_.PutChunk(1, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  queue_.PutChunk(2, kChunkBytes,
                  {.priority = RepairPriority::kLastReplica, .sources = {0}, .kept_disks = {0}});
  scheduler_.StartPass(now_, {1, 1, 1, 1, 1});
  EXPECT_THAT(scheduler_.CreateConcurrentTasks(), IsEmpty());

  queue_.RemoveChunk(2);
  const Resource host_link = budget_.ListOutgoingResources(0)[1];
  budget_.ReserveRate({host_link}, host_link.capacity / 2);
  EXPECT_THAT(scheduler_.CreateConcurrentTasks(), IsEmpty());
}

TEST_F(RepairSchedulerTest, ReservesNoLinkBandwidthForPadding) {
  queue_.PutChunk(1, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}, .link_percent = 10});
  const std::vector<RepairTask> tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_NEAR(tasks[0].bytes_per_second, 10 * BandwidthBudget::kLinkFraction * 40e6, 10);
  const ResourceList resources = budget_.ListOutgoingResources(0);
  EXPECT_EQ(budget_.GetAvailableRate(resources, 1), 0);
  budget_.GetPlannedRates().ReleaseRate(tasks[0].resources, tasks[0].bytes_per_second);
  EXPECT_EQ(budget_.GetAvailableRate(resources, 1), GetMinCapacity(resources));
}

TEST_F(RepairSchedulerTest, BudgetsADiskByItsTransferBandwidth) {
  DiskView view = catalog_.GetDisk(0);
  view.transfer_bandwidth = 10'000'000;
  catalog_.PutDisk(0, view);
  queue_.PutChunk(1, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  const std::vector<RepairTask> tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_NEAR(tasks[0].bytes_per_second, BandwidthBudget::kDiskFraction * 10e6, 1);
}

TEST_F(RepairSchedulerTest, BudgetsBothReadsOfTheDiskOfARepairInPlace) {
  DiskView view = catalog_.GetDisk(2);
  view.transfer_bandwidth = 30'000'000;
  catalog_.PutDisk(2, view);
  queue_.PutChunk(1, kChunkBytes,
                  {.sources = {0},
                   .preferred_destination = 2,
                   .in_place_destination = 2,
                   .has_in_place_file = true});
  const std::vector<RepairTask> tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_NEAR(tasks[0].bytes_per_second, BandwidthBudget::kDiskFraction * 10e6, 1);
  EXPECT_EQ(budget_.GetAvailableRate(budget_.ListResources({2}, std::nullopt), 1), 1);
}

TEST_F(RepairSchedulerTest, OnlyALastReplicaFragmentsTheBottleneckToFillAGapOfADisk) {
  constexpr uint64_t kGapRate = 3'000'000;
  const ResourceList disk = budget_.ListResources({0}, std::nullopt);
  budget_.ReserveRate(disk, disk.front().capacity - kGapRate);
  for (ChunkId id = 1; id <= 20; ++id) {
    queue_.PutChunk(id, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  }
  EXPECT_THAT(RunPass(), IsEmpty());

  queue_.PutChunk(21, kChunkBytes,
                  {.priority = RepairPriority::kLastReplica, .sources = {0}, .kept_disks = {0}});
  EXPECT_THAT(RunPass(), ElementsAre(Field(&RepairTask::bytes_per_second, kGapRate)));
}

TEST_F(RepairSchedulerTest, FillsAGapOfTheBottleneck) {
  constexpr uint64_t kGapRate = 3'000'000;
  const Resource host_link = budget_.ListOutgoingResources(0)[1];
  budget_.ReserveRate({host_link}, host_link.capacity - kGapRate);
  for (ChunkId id = 1; id <= 20; ++id) {
    queue_.PutChunk(id, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  }
  EXPECT_THAT(RunPass(), ElementsAre(Field(&RepairTask::bytes_per_second, kGapRate)));
}

TEST_F(RepairSchedulerTest, DoesNotFillAGapForAsLongAsTheWholeBacklog) {
  const Resource host_link = budget_.ListOutgoingResources(0)[1];
  budget_.ReserveRate({host_link}, host_link.capacity * 2 / 3);
  for (ChunkId id = 1; id <= 3; ++id) {
    queue_.PutChunk(id, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  }
  EXPECT_THAT(RunPass(), IsEmpty());
}

TEST_F(RepairSchedulerTest, CopiesALongChunkBeforeShortOnes) {
  queue_.PutChunk(1, 4 * kMiB, {.sources = {0}, .kept_disks = {0, 1}});
  queue_.PutChunk(2, kChunkBytes, {.sources = {0}, .kept_disks = {0, 2}});
  queue_.PutChunk(3, 4 * kMiB, {.sources = {0}, .kept_disks = {0, 3}});
  EXPECT_THAT(RunPass(), ElementsAre(Field(&RepairTask::chunk_ids, ElementsAre(2))));
}

TEST_F(RepairSchedulerTest, FailedAttemptsLeaveTheRackOfTheirDestinationAndReachEveryOther) {
  for (DiskIndex disk = 5; disk < 40; ++disk) {
    catalog_.PutDisk(disk, DiskView(catalog_.GetDisk(disk % 5)));
  }
  RepairRequest request = {.sources = {0}, .kept_disks = {0, 1}};
  std::set<RackIndex> racks;
  for (; request.failure_count < 12; ++request.failure_count) {
    queue_.PutChunk(1, kChunkBytes, request);
    const std::vector<RepairTask> tasks = RunPass();
    ASSERT_THAT(tasks, SizeIs(1));
    budget_.GetPlannedRates().ReleaseRate(tasks[0].resources, tasks[0].bytes_per_second);
    const RackIndex rack = catalog_.GetDisk(tasks[0].destination.value_or(0)).rack;
    EXPECT_NE(rack, catalog_.GetDisk(request.avoided_destination.value_or(0)).rack);
    racks.insert(rack);
    request.avoided_destination = tasks[0].destination;
  }
  EXPECT_THAT(racks, ElementsAre(2, 3, 4));
}

TEST_F(RepairSchedulerTest, ChargesEverySourceOfAMerge) {
  queue_.PutChunk(1, kChunkBytes,
                  {.sources = {0, 1, 2}, .needs_all_sources = true, .preferred_destination = 0});
  ASSERT_THAT(RunPass(), SizeIs(1));
  for (const DiskIndex source : {1, 2}) {
    EXPECT_EQ(budget_.GetAvailableRate(budget_.ListOutgoingResources(source), 1), 0);
  }
}

TEST_F(RepairSchedulerTest, ChunkWithoutADestinationWaitsWithoutBlockingOthers) {
  catalog_.PutDisk(4, {.rack = 4, .server = 4, .is_full = true});
  queue_.PutChunk(
      1, kChunkBytes,
      {.priority = RepairPriority::kLastReplica, .sources = {0}, .kept_disks = {0, 1, 2, 3}});
  queue_.PutChunk(2, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  std::vector<RepairTask> tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_THAT(tasks[0].chunk_ids, ElementsAre(2));

  budget_.GetPlannedRates().ReleaseRate(tasks[0].resources, tasks[0].bytes_per_second);
  catalog_.PutDisk(4, {.rack = 4, .server = 4});
  now_ += 1s;
  tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_EQ(tasks[0].destination, 4);
}

TEST_F(RepairSchedulerTest, AppliesTheRateFractionOfEachPriority) {
  queue_.PutChunk(1, kChunkBytes, {.sources = {0}, .kept_disks = {0, 1}});
  queue_.PutChunk(2, kChunkBytes,
                  {.priority = RepairPriority::kDrain, .sources = {0}, .kept_disks = {1, 2}});
  const std::vector<RepairTask> tasks = RunPass({0, 0, 0.5, 0.5, 0.5});
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_THAT(tasks[0].chunk_ids, ElementsAre(2));
  EXPECT_EQ(tasks[0].bytes_per_second, 4'500'000);
}

TEST_F(RepairSchedulerTest, BatchesSmallChunksAndSplitsTheLinkOfASharedHost) {
  catalog_.PutDisk(0, {.host_server_count = 3});
  for (ChunkId id = 1; id <= 1000; ++id)
    queue_.PutChunk(id, kMiB, {.sources = {0}, .kept_disks = {0}});
  const std::vector<RepairTask> tasks = RunPass();
  ASSERT_THAT(tasks, SizeIs(1));
  EXPECT_NEAR(tasks[0].bytes_per_second, 3'000'000, 1);
  EXPECT_THAT(tasks[0].chunk_ids, SizeIs(5));
}

TEST_F(RepairSchedulerTest, BudgetsByReportedBandwidthsAndTheLowestReportOfARack) {
  const auto get_rate = [&] { return budget_.GetAvailableRate(budget_.ListResources({0}, 2), 1); };
  catalog_.PutDisk(0, {.reported_bandwidths = {{.host_bandwidth = 4'000'000}}});
  EXPECT_NEAR(get_rate(), 900'000, 1);
  catalog_.PutDisk(0, {.reported_bandwidths = {{.disk_bandwidth = 4'000'000}}});
  EXPECT_NEAR(get_rate(), 940'000, 1);

  DiskView neighbor = {.server = 1, .reported_bandwidths = {{.rack_bandwidth = 1'000'000}}};
  catalog_.PutDisk(1, neighbor);
  EXPECT_NEAR(get_rate(), 225'000, 1);
  neighbor.is_reachable = false;
  catalog_.PutDisk(1, neighbor);
  EXPECT_NEAR(get_rate(), 940'000, 1);
}

TEST(RepairDestinationTest, CopysetAvoidsBusySubstitutesAndStillUsesOnlyThree) {
  ClusterModel model({.rack_sizes = std::vector<size_t>(12, 6)});
  BandwidthBudget budget(model.GetCatalog());
  RepairQueue queue(model.GetCatalog(), budget);
  RepairScheduler scheduler(model.GetCatalog(), model.GetPlacement(), queue, budget);
  for (ChunkId id = 1; id <= 100; ++id) {
    queue.PutChunk(id, 256 * kMiB, {.sources = {0}, .kept_disks = {0, 6}});
  }
  const auto occupy_disk = [&](DiskIndex disk) {
    const ResourceList resources = budget.ListResources({disk}, std::nullopt);
    budget.ReserveRate(resources, resources.front().capacity);
  };
  std::ranges::for_each(model.GetPlacement().FindSubstitutes({0, 6}), occupy_disk);

  size_t destination_count = 0;
  scheduler.StartPass({}, {1, 1, 1, 1, 1});
  while (const std::optional<RepairTask> task = scheduler.CreateTask(0)) {
    budget.GetPlannedRates().ReleaseRate(task->resources, task->bytes_per_second);
    occupy_disk(*task->destination);
    ++destination_count;
  }
  EXPECT_EQ(destination_count, 3);
}

TEST(RepairTailTest, FewChunksOnSharedHostsMeetTheBoundDespiteSlowDispatch) {
  ClusterModel::Options options = {
      .rack_sizes = std::vector<size_t>(12, 6),
      .bandwidths = {.host_bandwidth = 6'250'000, .rack_bandwidth = 12'500'000},
      .first_host_server_count = 2,
      .task_latency = 75ms};
  for (options.seed = 1; options.seed <= 20; ++options.seed) {
    const ClusterModel::RepairResult result = ClusterModel(options).RepairLostRack(400, 1, kMiB);
    EXPECT_EQ(result.unrepaired_count, 0);
    EXPECT_LE(result.seconds, result.chunk_copy_seconds + 1.25 * result.ideal_seconds);
  }
}

TEST(ShortRepairTest, MeetsTheBoundWithOneOrTwoLostChunksForEachServer) {
  ClusterModel::Options options = {
      .rack_sizes = std::vector<size_t>(10, 10),
      .bandwidths = {.host_bandwidth = 25'000'000, .disk_bandwidth = 31'500'000}};
  for (options.seed = 1; options.seed <= 20; ++options.seed) {
    const ClusterModel::RepairResult result =
        ClusterModel(options).RepairLostRack(options.seed % 2 == 0 ? 307 : 600, 1, 256 * kMiB);
    EXPECT_EQ(result.unrepaired_count, 0);
    EXPECT_LT(result.peak_utilization, kBackgroundBandwidthFraction);
    EXPECT_LE(result.seconds, result.chunk_copy_seconds + 1.25 * result.ideal_seconds);
  }
}

TEST(ShortRepairTest, MeetsTheBoundWithThreeToFiveLostChunksForEachServer) {
  ClusterModel::Options options = {
      .rack_sizes = std::vector<size_t>(10, 10),
      .bandwidths = {.host_bandwidth = 25'000'000, .disk_bandwidth = 31'500'000}};
  for (options.seed = 1; options.seed <= 50; ++options.seed) {
    const ClusterModel::RepairResult result =
        ClusterModel(options).RepairLostRack(1200, 1, 256 * kMiB);
    EXPECT_EQ(result.unrepaired_count, 0);
    EXPECT_LT(result.peak_utilization, kBackgroundBandwidthFraction);
    EXPECT_LE(result.seconds, result.chunk_copy_seconds + 1.25 * result.min_seconds);
  }
}

TEST(ShortRepairTest, MeetsTheBoundWithAFewLostChunksForEachOfTwoHundredUplinks) {
  const ClusterModel::Options options = {.rack_sizes = std::vector<size_t>(200, 60),
                                         .bandwidths = {.host_bandwidth = 40'000'000,
                                                        .rack_bandwidth = 60'000'000,
                                                        .disk_bandwidth = 40'000'000},
                                         .task_latency = 100ms};
  const ClusterModel::RepairResult result =
      ClusterModel(options).RepairLostRack(60'000, 1, 16 * kMiB);
  EXPECT_GT(result.replica_count, 700);
  EXPECT_EQ(result.unrepaired_count, 0);
  EXPECT_LT(result.peak_utilization, kBackgroundBandwidthFraction);
  EXPECT_LE(result.seconds, result.chunk_copy_seconds + 1.25 * result.min_seconds);
}

TEST(ShortRepairTest, PlanAlmostAlwaysFindsTheMostEvenChoiceOfSources) {
  constexpr double kCopySeconds = 4 * kMiB / (BandwidthBudget::kLinkFraction * 5e6);
  ClusterModel::Options options = {.rack_sizes = std::vector<size_t>(6, 2),
                                   .bandwidths = {.host_bandwidth = 5'000'000}};
  int uneven_plan_count = 0;
  for (options.seed = 1; options.seed <= 1000; ++options.seed) {
    const ClusterModel::RepairResult result = ClusterModel(options).RepairLostRack(60, 1, 4 * kMiB);
    const double min_copy_count = std::ceil(result.min_seconds / result.chunk_copy_seconds - 1e-6);
    if (result.seconds > (min_copy_count + 0.5) * kCopySeconds) ++uneven_plan_count;
  }
  EXPECT_LE(uneven_plan_count, 6);
}

TEST(ShortRepairTest, LeavesClientsTheDiskTimeThatTheBoundAllows) {
  ClusterModel::Options options = {.rack_sizes = std::vector<size_t>(5, 3)};
  for (options.seed = 1; options.seed <= 20; ++options.seed) {
    const ClusterModel::RepairResult result =
        ClusterModel(options).RepairLostRack(70, 1, 256 * kMiB);
    EXPECT_EQ(result.unrepaired_count, 0);
    EXPECT_GT(result.seconds, 1.25 * result.ideal_seconds);
    EXPECT_LE(result.seconds, result.chunk_copy_seconds + 1.25 * result.min_seconds);
  }
}

struct RackLoss {
  const char* name;
  ClusterModel::Options options;
  size_t chunk_count;
  uint32_t chunk_bytes;
};

class RackLossTest : public ::testing::TestWithParam<RackLoss> {};

TEST_P(RackLossTest, RepairMeetsTheBoundInsideTheCap) {
  ClusterModel::Options options = GetParam().options;
  for (options.seed = 1; options.seed <= 3; ++options.seed) {
    const ClusterModel::RepairResult result =
        ClusterModel(options).RepairLostRack(GetParam().chunk_count, 1, GetParam().chunk_bytes);
    EXPECT_GT(result.replica_count, 100);
    EXPECT_EQ(result.unrepaired_count, 0);
    EXPECT_LT(result.peak_utilization, kBackgroundBandwidthFraction);
    EXPECT_LE(result.seconds, result.chunk_copy_seconds + 1.25 * result.min_seconds);
  }
}

const std::vector<size_t> kFiveRacks(5, 2);
const BandwidthSettings kSlowHosts = {.host_bandwidth = 20'000'000};
const BandwidthSettings kSlowUplinks = {.rack_bandwidth = 125'000'000};

INSTANTIATE_TEST_SUITE_P(
    Bottlenecks, RackLossTest,
    ::testing::Values(
        RackLoss{"DiskSmallChunks", {kFiveRacks}, 4000, kMiB},
        RackLoss{"DiskLargeChunks", {kFiveRacks}, 400, 256 * kMiB},
        RackLoss{"HostSmallChunks", {kFiveRacks, kSlowHosts}, 1000, kMiB},
        RackLoss{"HostLargeChunks", {kFiveRacks, kSlowHosts}, 400, 256 * kMiB},
        RackLoss{"Uplink", {std::vector<size_t>(30, 10), kSlowUplinks}, 40'000, 256 * kMiB}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace rackfs
