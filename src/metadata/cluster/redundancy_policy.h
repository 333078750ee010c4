#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

#include <absl/container/inlined_vector.h>

#include "common/constants.h"

// Has no source file, so that clients can judge a reply by the rules of the masters.

namespace rackfs {

// The units that fail together with a disk, as indexes of a ServerTable.
struct FailureDomain {
  // Equal for two domains that the failure of one rack or zone can make unavailable.
  uint64_t GetZoneKey() const { return zone ? uint64_t{1} << 32 | *zone : rack; }

  uint32_t rack = 0;
  // Absent if the topology names no zone for the rack, which then is a zone of its own.
  std::optional<uint32_t> zone;
};

// The failure domains of some copies of one chunk. Copies in one rack count as one.
class CopySpread {
 public:
  // Returns false, and changes nothing, if the rack of `domain` has a copy already.
  bool AddCopy(FailureDomain domain) {
    if (HasRack(domain.rack)) return false;
    zone_count_ += HasZone(domain.GetZoneKey()) ? 0 : 1;
    domains_.push_back(domain);
    return true;
  }

  bool HasRack(uint32_t rack) const {
    return std::ranges::count(domains_, rack, &FailureDomain::rack) != 0;
  }
  bool HasZone(uint64_t zone_key) const {
    return std::ranges::count(domains_, zone_key, &FailureDomain::GetZoneKey) != 0;
  }

  size_t GetRackCount() const { return domains_.size(); }
  size_t GetZoneCount() const { return zone_count_; }
  bool SharesZone() const { return zone_count_ < domains_.size(); }

 private:
  absl::InlinedVector<FailureDomain, kReplicaCount + 1> domains_;
  size_t zone_count_ = 0;
};

// The *margin* of a stripe is the number of its available members minus those that decoding needs.
// From this margin on, its members are readable after any further failure of one server.
inline constexpr int kMinSafeMargin = 2;

// Decides how many copies a chunk needs, in which failure domains, and how many more failures it
// tolerates. Each copy needs a rack of its own, and gets a zone of its own if one is writable.
// Performs no I/O.
class RedundancyPolicy {
 public:
  // `cold_margin` is the margin of the chunk's cold stripe, and zero without one.
  explicit constexpr RedundancyPolicy(size_t copy_count, int cold_margin = 0)
      : copy_count_(copy_count), cold_margin_(cold_margin) {}

  constexpr size_t GetCopyCount() const { return copy_count_; }

  // True if `rack_count` racks can hold, or do hold, all copies.
  constexpr bool HasEnoughRacks(size_t rack_count) const { return rack_count >= copy_count_; }
  // True if that still holds after the loss of one of them.
  constexpr bool HasSpareRack(size_t rack_count) const { return rack_count > copy_count_; }
  bool IsSatisfied(const CopySpread& spread) const { return HasEnoughRacks(spread.GetRackCount()); }

  // True if a chunk that lists `replica_count` replicas, in any state, has one to trim.
  constexpr bool HasSurplus(size_t replica_count) const { return replica_count > copy_count_; }

  // Returns how many racks can fail before no copy in `spread` remains, or -1 if it is empty. The
  // parity of the standard class does not count, so it never makes a repair less urgent.
  static int CountToleratedFailures(const CopySpread& spread) {
    return static_cast<int>(spread.GetRackCount()) - 1;
  }

  constexpr bool HasSafeMargin() const { return cold_margin_ >= kMinSafeMargin; }

  // True if the chunk lacks copies, and one more failure can make it unreadable.
  bool IsEndangered(const CopySpread& spread) const {
    return !IsSatisfied(spread) && CountToleratedFailures(spread) <= 0 && !HasSafeMargin();
  }

  // True if a chunk with `spread` may get a copy in `domain`. `requires_new_zone` holds if a zone
  // without a copy can receive it.
  static bool AllowsCopy(const CopySpread& spread, FailureDomain domain, bool requires_new_zone) {
    return !spread.HasRack(domain.rack) &&
           !(requires_new_zone && spread.HasZone(domain.GetZoneKey()));
  }

  // True if a new chunk may be in `used_count` zones of a cluster that has `zone_count`.
  static bool HasEnoughZones(size_t used_count, size_t zone_count) {
    return used_count >= 2 || !CanTolerateZoneOutage(zone_count);
  }

  // With fewer zones, one of them has at least half of the masters.
  static bool CanTolerateZoneOutage(size_t zone_count) { return zone_count >= 3; }

 private:
  size_t copy_count_;
  int cold_margin_;
};

// The policy of every new chunk.
inline constexpr RedundancyPolicy kStandardRedundancy(kReplicaCount);

}  // namespace rackfs
