#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "master/control/repair/bandwidth_budget.h"

namespace rackfs {

// Counts the streams that have been assigned to each resource. Unlike a reserved rate, a count also
// includes the streams that wait.
class ResourceLoads {
 public:
  void AddStream(const ResourceList& resources) {
    for (const Resource& resource : resources) {
      if (resource.id >= stream_counts_.size()) stream_counts_.resize(resource.id + 1);
      ++stream_counts_[resource.id];
    }
  }

  void RemoveStream(const ResourceList& resources) {
    for (const Resource& resource : resources) --stream_counts_[resource.id];
  }

  // Returns the highest and the total number of streams per capacity after AddStream(resources).
  std::pair<double, double> GetLoad(const ResourceList& resources) const {
    double max_load = 0;
    double total_load = 0;
    for (const Resource& resource : resources) {
      const uint32_t count = resource.id < stream_counts_.size() ? stream_counts_[resource.id] : 0;
      const double load = (count + 1) / static_cast<double>(resource.capacity);
      max_load = std::max(max_load, load);
      total_load += load;
    }
    return {max_load, total_load};
  }

 private:
  // Indexed by Resource::id.
  std::vector<uint32_t> stream_counts_;
};

}  // namespace rackfs
