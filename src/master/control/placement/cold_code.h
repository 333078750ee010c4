#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include "master/control/placement/cold_layout.h"

namespace rackfs {

// The code of new cold stripes.
struct ColdCode {
  bool operator==(const ColdCode&) const = default;

  std::string Describe() const;
  proto::StripeCode Encode() const;
  ColdLayout CreateLayout(const DiskCatalog& catalog) const {
    return {catalog, max_members_per_rack, max_members_per_zone};
  }

  size_t data_count = 0;
  size_t parity_count = 0;
  size_t max_members_per_rack = 0;
  // Zero without zones.
  size_t max_members_per_zone = 0;
};

// The servers that can hold members of cold stripes, by zone and rack. Dead disks count until they
// expire, so that an outage does not weaken the stripes that are created during it. The
// chunkservers of one host count as one server if `merges_hosts` is set.
class ColdTopology {
 public:
  explicit ColdTopology(
      const DiskCatalog& catalog,
      absl::FunctionRef<bool(DiskIndex)> is_excluded = [](DiskIndex) { return false; },
      bool merges_hosts = true);

  size_t GetServerCount() const { return server_count_; }
  size_t GetRackCount() const { return rack_count_; }
  size_t GetZoneCount() const { return zones_.size(); }
  bool HasSharedHost() const { return has_shared_host_; }
  // False while the first two zones are being named, because no code fits if they remain two.
  bool HasZones() const;

  // Returns the members that fit on distinct servers, with `spares_rack` after the loss of the rack
  // that costs the most of them. A `zone_limit` of zero means no limit.
  size_t CountPositions(size_t rack_limit, size_t zone_limit, bool spares_rack = true) const;
  bool FitsStripe(const Stripe& stripe) const;

 private:
  absl::btree_map<uint64_t, absl::btree_map<RackIndex, size_t>> zones_;
  size_t server_count_ = 0;
  size_t rack_count_ = 0;
  size_t named_zone_count_ = 0;
  bool has_shared_host_ = false;
  // Of FitsStripe(), by the two limits.
  mutable absl::btree_map<std::pair<size_t, size_t>, size_t> position_counts_;
};

// Returns the most compact code that survives a rack or zone and kColdSpareCount more servers, and
// whose stripes still fit on distinct servers after the loss of any rack. Otherwise returns
// FailedPrecondition, with a message that tells the operator what is missing.
absl::StatusOr<ColdCode> ChooseColdCode(const DiskCatalog& catalog);

// Adds `parity_count` members on writable disks to `layout`, and returns those disks. It prefers
// idle and empty ones. `get_random_below` returns a random number below its argument.
absl::StatusOr<DiskList> PlaceColdParity(const DiskCatalog& catalog, ColdLayout layout,
                                         size_t parity_count,
                                         absl::FunctionRef<uint64_t(uint64_t)> get_random_below);

// Returns a writable disk that `layout` allows and `is_accepted` accepts, chosen as for parity.
std::optional<DiskIndex> ChooseColdDisk(const DiskCatalog& catalog, const ColdLayout& layout,
                                        absl::FunctionRef<bool(DiskIndex)> is_accepted,
                                        absl::FunctionRef<uint64_t(uint64_t)> get_random_below);

}  // namespace rackfs
