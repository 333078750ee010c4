#include "master/control/repair/repair_queue.h"

#include <algorithm>

namespace rackfs {
namespace {

// Divisible by the usual source counts, so that the shares of a chunk are exact integers.
constexpr int64_t kShareDenominator = 12;

// A shorter chunk still costs a file and a sync.
constexpr uint32_t kMinChargedBytes = kBlockBytes;

constexpr size_t kMaxResumedGroupCount = 1024;

}  // namespace

void RepairQueue::PutChunk(ChunkId chunk_id, uint32_t length, const RepairRequest& request) {
  if (const auto entry = groups_by_chunk_.find(chunk_id); entry != groups_by_chunk_.end()) {
    if (*entry->second->request == request) return;
    RemoveChunk(chunk_id);
  }
  const auto [entry, is_new] = groups_.try_emplace(request);
  RepairGroup& group = entry->second;
  if (is_new) {
    group.request = &entry->first;
    group.id = next_group_id_++;
    OfferGroup(group);
  }
  groups_by_chunk_[chunk_id] = &group;
  ChangeGroupBytes(group, group.chunks[chunk_id] = std::max(length, kMinChargedBytes));
}

void RepairQueue::RemoveChunk(ChunkId chunk_id) {
  const auto entry = groups_by_chunk_.find(chunk_id);
  if (entry == groups_by_chunk_.end()) return;
  RepairGroup& group = *entry->second;
  groups_by_chunk_.erase(entry);
  ChangeGroupBytes(group, -int64_t{group.chunks.extract(chunk_id).mapped()});
  if (!group.chunks.empty()) return;

  if (group.postponed_until) {
    postponed_groups_.erase({*group.postponed_until, group.id});
  } else {
    WithdrawGroup(group);
  }
  groups_.erase(groups_.find(*group.request));
}

void RepairQueue::PostponeGroup(RepairGroup& group, TimePoint time) {
  if (group.postponed_until) return;
  WithdrawGroup(group);
  group.postponed_until = time;
  postponed_groups_[{time, group.id}] = &group;
}

void RepairQueue::ResumeGroups(TimePoint now) {
  for (size_t count = 0; count < kMaxResumedGroupCount && !postponed_groups_.empty(); ++count) {
    RepairGroup& group = *postponed_groups_.begin()->second;
    if (*group.postponed_until > now) return;
    postponed_groups_.erase(postponed_groups_.begin());
    group.postponed_until.reset();
    OfferGroup(group);
  }
}

std::array<double, 3> RepairQueue::GetBacklogSeconds(DiskIndex disk) const {
  std::array<double, 3> seconds = {};
  std::ranges::transform(sources_[disk].resources, seconds.begin(), [&](const Resource& resource) {
    return static_cast<double>(backlogs_[resource.id]) / kShareDenominator /
           static_cast<double>(resource.capacity);
  });
  return seconds;
}

void RepairQueue::OfferGroup(RepairGroup& group) {
  for (const DiskIndex disk : group.request->sources) {
    if (disk >= sources_.size()) sources_.resize(catalog_.GetDiskCount());
    Source& source = sources_[disk];
    if (source.groups.empty()) {
      source.resources = budget_.ListOutgoingResources(disk);
      source.rack = catalog_.GetDisk(disk).rack;
      sources_by_rack_[source.rack].insert(disk);
      for (const Resource& resource : source.resources) {
        if (resource.id >= backlogs_.size()) backlogs_.resize(resource.id + 1);
      }
    }
    source.groups[{group.request->priority, group.id}] = &group;
  }
  ChangeBacklog(group, static_cast<int64_t>(group.byte_count));
}

void RepairQueue::WithdrawGroup(RepairGroup& group) {
  ChangeBacklog(group, -static_cast<int64_t>(group.byte_count));
  for (const DiskIndex disk : group.request->sources) {
    Source& source = sources_[disk];
    source.groups.erase({group.request->priority, group.id});
    if (!source.groups.empty()) continue;
    const auto rack = sources_by_rack_.find(source.rack);
    rack->second.erase(disk);
    if (rack->second.empty()) sources_by_rack_.erase(rack);
  }
}

void RepairQueue::ChangeGroupBytes(RepairGroup& group, int64_t byte_delta) {
  group.byte_count += byte_delta;
  group.total_byte_count += std::max<int64_t>(byte_delta, 0);
  byte_counts_[static_cast<size_t>(group.request->priority)] += byte_delta;
  if (!group.postponed_until) ChangeBacklog(group, byte_delta);
}

void RepairQueue::ChangeBacklog(const RepairGroup& group, int64_t byte_delta) {
  offered_byte_count_ += byte_delta;
  const RepairRequest& request = *group.request;
  const int64_t share =
      kShareDenominator / (request.needs_all_sources ? 1 : std::ssize(request.sources));
  for (const DiskIndex disk : request.sources) {
    for (const Resource& resource : sources_[disk].resources) {
      backlogs_[resource.id] += share * byte_delta;
    }
  }
}

}  // namespace rackfs
