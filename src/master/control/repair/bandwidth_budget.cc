#include "master/control/repair/bandwidth_budget.h"

#include <algorithm>
#include <iterator>
#include <limits>

namespace rackfs {
namespace {

// Less is only an error of rounding.
constexpr double kMinUsableFraction = 0.001;

uint64_t GetWeightedRate(const Resource& resource, uint64_t bytes_per_second) {
  return (resource.weight * bytes_per_second + resource.weight_divisor - 1) /
         resource.weight_divisor;
}

}  // namespace

double GetMinCapacity(const ResourceList& resources) {
  return static_cast<double>(RateLedger().GetAvailableRate(resources, 1));
}

uint64_t RateLedger::GetAvailableRate(const ResourceList& resources, double fraction) const {
  uint64_t available_rate = std::numeric_limits<uint64_t>::max();
  for (const Resource& resource : resources) {
    available_rate = std::min(available_rate, GetFreeRate(resource, fraction));
  }
  return available_rate;
}

uint64_t RateLedger::GetFreeRate(const Resource& resource, double fraction) const {
  const auto limit = static_cast<uint64_t>(fraction * static_cast<double>(resource.capacity));
  const uint64_t reserved_rate =
      resource.id < reserved_rates_.size() ? reserved_rates_[resource.id] : 0;
  return (limit - std::min(limit, reserved_rate)) * resource.weight_divisor / resource.weight;
}

void RateLedger::ReserveRate(const ResourceList& resources, uint64_t bytes_per_second) {
  ++reservation_count_;
  AddRate(resources, bytes_per_second);
}

void RateLedger::ReleaseRate(const ResourceList& resources, uint64_t bytes_per_second) {
  --reservation_count_;
  SubtractRate(resources, bytes_per_second);
}

void RateLedger::AddRate(const ResourceList& resources, uint64_t bytes_per_second) {
  for (const Resource& resource : resources) {
    if (resource.id >= reserved_rates_.size()) reserved_rates_.resize(resource.id + 1);
    reserved_rates_[resource.id] += GetWeightedRate(resource, bytes_per_second);
  }
}

void RateLedger::SubtractRate(const ResourceList& resources, uint64_t bytes_per_second) {
  for (const Resource& resource : resources) {
    reserved_rates_[resource.id] -= GetWeightedRate(resource, bytes_per_second);
  }
}

void RepairDemand::RecordCopy(const ResourceList& resources, double fraction) {
  const auto copy_rate = static_cast<uint64_t>(fraction * GetMinCapacity(resources));
  for (const Resource& resource : resources) {
    if (resource.id >= entries_.size()) entries_.resize(resource.id + 1);
    Entry& entry = entries_[resource.id];
    if (entry.last_pass_number != pass_number_) entry = {.last_pass_number = pass_number_};
    const double copy_fraction = static_cast<double>(GetWeightedRate(resource, copy_rate)) /
                                 static_cast<double>(resource.capacity);
    entry.usable_fraction = std::clamp(fraction - copy_fraction, 0.0, entry.usable_fraction);
  }
}

double RepairDemand::GetUsableFraction(const Resource& resource) const {
  if (resource.id >= entries_.size()) return 1;
  const Entry& entry = entries_[resource.id];
  return entry.last_pass_number + 1 >= pass_number_ ? entry.usable_fraction : 1;
}

bool RepairDemand::IsAnyExhausted(const ResourceList& resources) const {
  return std::ranges::any_of(resources, [&](const Resource& resource) {
    return GetUsableFraction(resource) < kMinUsableFraction;
  });
}

ResourceList BandwidthBudget::ListResources(const DiskList& sources,
                                            std::optional<DiskIndex> destination,
                                            bool replaces_file) const {
  ResourceList resources;
  const auto add_resource = [&](Kind kind, DiskIndex disk) {
    const Resource resource = GetResource(kind, disk);
    if (std::ranges::count(resources, resource.id, &Resource::id) == 0) {
      resources.push_back(resource);
    }
  };
  if (destination) add_resource(Kind::kDisk, *destination);
  if (destination && replaces_file) resources.front().weight = 3;
  for (const DiskIndex source : sources) {
    add_resource(Kind::kDisk, source);
    if (!destination || source == *destination) continue;
    add_resource(Kind::kHostOut, source);
    add_resource(Kind::kHostIn, *destination);
    if (catalog_.GetDisk(source).rack == catalog_.GetDisk(*destination).rack) continue;
    add_resource(Kind::kRackOut, source);
    add_resource(Kind::kRackIn, *destination);
  }
  return resources;
}

ResourceList BandwidthBudget::ListOutgoingResources(DiskIndex source) const {
  return {GetResource(Kind::kDisk, source), GetResource(Kind::kHostOut, source),
          GetResource(Kind::kRackOut, source)};
}

ResourceList BandwidthBudget::ListIncomingResources(DiskIndex destination) const {
  return {GetResource(Kind::kDisk, destination), GetResource(Kind::kHostIn, destination),
          GetResource(Kind::kRackIn, destination)};
}

void BandwidthBudget::SetLinkWeights(ResourceList& resources, uint32_t weight,
                                     uint32_t weight_divisor) {
  for (Resource& resource : resources) {
    if (static_cast<Kind>(resource.id % static_cast<uint32_t>(Kind::kCount)) == Kind::kDisk)
      continue;
    resource.weight = weight;
    resource.weight_divisor = weight_divisor;
  }
}

ResourceList BandwidthBudget::SelectSameTier(const ResourceList& resources,
                                             const Resource& reference) {
  const auto get_tier = [](const Resource& resource) {
    return (resource.id % static_cast<uint32_t>(Kind::kCount) + 1) / 2;
  };
  ResourceList selected_resources;
  std::ranges::copy_if(
      resources, std::back_inserter(selected_resources),
      [&](const Resource& resource) { return get_tier(resource) == get_tier(reference); });
  return selected_resources;
}

uint64_t BandwidthBudget::GetAvailableRate(const ResourceList& resources, double fraction) const {
  return std::min(planned_rates_.GetAvailableRate(resources, fraction),
                  active_rates_.GetAvailableRate(resources, fraction));
}

void BandwidthBudget::ReserveRate(const ResourceList& resources, uint64_t bytes_per_second) {
  planned_rates_.ReserveRate(resources, bytes_per_second);
  active_rates_.ReserveRate(resources, bytes_per_second);
}

void BandwidthBudget::ReleaseRate(const ResourceList& resources, uint64_t bytes_per_second) {
  planned_rates_.ReleaseRate(resources, bytes_per_second);
  active_rates_.ReleaseRate(resources, bytes_per_second);
}

Resource BandwidthBudget::GetResource(Kind kind, DiskIndex disk) const {
  const auto make_resource = [&](uint32_t index, uint64_t bandwidth) {
    const double fraction = kind == Kind::kDisk ? kDiskFraction : kLinkFraction;
    return Resource{
        index * static_cast<uint32_t>(Kind::kCount) + static_cast<uint32_t>(kind),
        static_cast<uint64_t>(static_cast<double>(bandwidth * bandwidth_factor_) * fraction) + 1};
  };
  const DiskView& view = catalog_.GetDisk(disk);
  const BandwidthSettings bandwidths = catalog_.GetBandwidths(disk);
  if (kind == Kind::kDisk) {
    return make_resource(
        disk, view.transfer_bandwidth > 0 ? view.transfer_bandwidth : bandwidths.disk_bandwidth);
  }
  if (kind == Kind::kRackOut || kind == Kind::kRackIn)
    return make_resource(view.rack, bandwidths.rack_bandwidth);
  // The servers of one host enforce equal shares of its cap, so each share is a resource.
  return make_resource(view.server, bandwidths.host_bandwidth);
}

}  // namespace rackfs
