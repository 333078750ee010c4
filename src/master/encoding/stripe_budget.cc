#include "master/encoding/stripe_budget.h"

#include <algorithm>

#include <absl/container/btree_map.h>

namespace rackfs {

ResourceList ListStripeResources(const ServerTable& servers, const BandwidthBudget& budget,
                                 const proto::StripeLayout& layout, DiskIndex destination,
                                 uint64_t offset, uint32_t input_count, uint32_t output_count) {
  absl::btree_map<uint32_t, Resource> resources_by_id;
  const auto get_weight = [&](const Resource& resource) -> uint32_t& {
    const Resource unused = {resource.id, resource.capacity, 0, input_count};
    return resources_by_id.try_emplace(resource.id, unused).first->second.weight;
  };
  for (const proto::StripeLayout::Member& member : layout.members()) {
    if (member.sources().empty() || member.chunk().length() <= offset) continue;
    DiskList sources;
    for (const proto::ReplicaLocation& source : member.sources()) {
      if (const auto disk = servers.FindDisk(source.disk_id())) sources.push_back(*disk);
    }
    ResourceList resources = budget.ListResources(sources, destination);
    // The first resource is the disk of the destination, which does not store an input.
    if (std::ranges::count(sources, destination) == 0) resources.erase(resources.begin());
    for (const Resource& resource : resources) {
      uint32_t& weight = get_weight(resource);
      weight = std::min(weight + 1, input_count);
    }
  }
  if (output_count > 0) {
    get_weight(budget.ListResources({destination}, std::nullopt).front()) += output_count;
  }
  ResourceList resources;
  for (const auto& [id, resource] : resources_by_id) resources.push_back(resource);
  return resources;
}

}  // namespace rackfs
