#include "metadata/cluster/failure_tolerance.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>
#include <vector>

namespace rackfs {
namespace {

// Divisible by every usual number of replicas.
constexpr uint32_t kMemberWeight = 840;

// Each member divides its weight among its domains, so a failure destroys no more members than the
// failed domains weigh.
int ComputeBoundByWeight(std::span<const DomainSet> members, size_t margin) {
  std::vector<std::pair<uint64_t, uint32_t>> shares;
  shares.reserve(members.size() * kReplicaCount);
  for (const DomainSet& domains : members) {
    for (const uint64_t domain : domains) {
      shares.emplace_back(domain, (kMemberWeight + domains.size() - 1) / domains.size());
    }
  }
  std::ranges::sort(shares);
  std::vector<uint32_t> weights;
  for (size_t index = 0; index < shares.size(); ++index) {
    if (index == 0 || shares[index].first != shares[index - 1].first) weights.push_back(0);
    weights.back() += shares[index].second;
  }
  std::ranges::sort(weights, std::greater());
  int domain_count = 0;
  for (size_t total_weight = 0; const uint32_t weight : weights) {
    total_weight += weight;
    if (total_weight >= (margin + 1) * kMemberWeight) break;
    ++domain_count;
  }
  return domain_count;
}

// A failure of as many domains as the smallest set has destroys only members with equal sets.
int ComputeBoundByEqualSets(std::span<const DomainSet> members, size_t margin) {
  std::vector<const DomainSet*> smallest_sets;
  for (const DomainSet& domains : members) {
    if (domains.empty()) continue;
    if (!smallest_sets.empty() && domains.size() < smallest_sets.front()->size()) {
      smallest_sets.clear();
    }
    if (smallest_sets.empty() || domains.size() == smallest_sets.front()->size()) {
      smallest_sets.push_back(&domains);
    }
  }
  if (smallest_sets.empty()) return 0;
  std::ranges::sort(smallest_sets,
                    [](const auto* left, const auto* right) { return *left < *right; });
  const int set_size = static_cast<int>(smallest_sets.front()->size());
  for (size_t index = margin; index < smallest_sets.size(); ++index) {
    if (*smallest_sets[index] == *smallest_sets[index - margin]) return set_size - 1;
  }
  return set_size;
}

// A failure of fewer domains than a chunk has copies destroys no member with all its copies. Their
// weight would hide that the single copies of the stripe survive it.
int ComputeBoundWithoutFullMembers(std::span<const DomainSet> members, size_t margin) {
  constexpr int kMaxCount = kReplicaCount - 1;
  std::vector<DomainSet> exposed_members;
  std::ranges::copy_if(members, std::back_inserter(exposed_members), [](const DomainSet& domains) {
    return std::cmp_less_equal(domains.size(), kMaxCount);
  });
  return std::min(ComputeBoundByWeight(exposed_members, margin), kMaxCount);
}

}  // namespace

void AddDomain(uint64_t domain, DomainSet& domains) {
  const auto* position = std::ranges::lower_bound(domains, domain);
  if (position == domains.end() || *position != domain) domains.insert(position, domain);
}

int CountToleratedStripeFailures(std::span<const DomainSet> members, size_t parity_count) {
  const size_t absent_count = std::ranges::count_if(members, &DomainSet::empty);
  if (absent_count > parity_count) return -1;
  const size_t margin = parity_count - absent_count;
  const int count =
      std::max(ComputeBoundByWeight(members, margin), ComputeBoundByEqualSets(members, margin));
  if (std::cmp_greater_equal(count + 1, kReplicaCount)) return count;
  return std::max(count, ComputeBoundWithoutFullMembers(members, margin));
}

void FailureTolerance::LimitTo(const FailureTolerance& other) {
  server_count = std::min(server_count, other.server_count);
  rack_count = std::min(rack_count, other.rack_count);
  zone_count = std::min(zone_count, other.zone_count);
}

}  // namespace rackfs
