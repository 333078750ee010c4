#include "cli/restart_safety.h"

#include <vector>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "cli/status_report.h"
#include "metadata/cluster/redundancy_policy.h"
#include "protocol/cluster_status.h"

namespace rackfs {
namespace {

using Rack = proto::ClusterStatus::Rack;

// Omits the racks that are being drained.
template <typename Predicate>
std::string FormatRackNames(const proto::ClusterStatus& status, Predicate is_selected) {
  std::vector<std::string> names;
  for (const Rack& rack : status.racks()) {
    if (!rack.is_draining() && is_selected(rack)) names.push_back(rack.name());
  }
  return FormatNames(std::move(names));
}

std::string FormatDetail(const char* label, const std::string& names) {
  return names.empty() ? "" : absl::StrFormat("; %s: %s", label, names);
}

}  // namespace

std::optional<std::string> FindRestartObstacle(const proto::ClusterStatus& status,
                                               bool allows_write_outage) {
  if (!status.freeze_reason().empty()) return "the cluster is frozen: " + status.freeze_reason();
  if (status.is_awaiting_server_quorum()) return "too few chunkservers have confirmed the masters";
  for (const proto::ClusterStatus::Master& master : status.masters()) {
    if (IsVoting(master)) continue;
    return "master " + master.name() + " is unreachable or has not caught up";
  }
  if (const uint32_t count = status.chunkservers().suspect(); count > 0) {
    return absl::StrFormat("found %s: %s", FormatCount(count, "suspect chunkserver"),
                           FormatServerNames(status, "suspect"));
  }
  if (const uint64_t count = status.chunks().under_replicated(); count > 0) {
    return absl::StrCat("found ", FormatCount(count, "under-replicated chunk"),
                        FormatDetail("dead", FormatServerNames(status, "dead")),
                        FormatDetail("failed or unhealthy", FormatFaultyDiskNames(status)));
  }
  const proto::ClusterStatus::FailureTolerance tolerance = GetFailureTolerance(status);
  if (!tolerance.is_checked()) return "the leader has not checked the cold stripes yet";
  if (const uint64_t count = status.cold().crowded_stripes(); count > 0) {
    return absl::StrCat("found ", FormatCount(count, "cold stripe"),
                        " with too many members on one server, rack or zone");
  }
  if (tolerance.racks() == 0) return "some data does not survive the loss of a rack";
  const std::string down_racks =
      FormatRackNames(status, [](const Rack& rack) { return rack.chunkservers().live() == 0; });
  if (!down_racks.empty()) return "start or drain the racks without a live server: " + down_racks;

  const std::string writable_racks = absl::StrCat(
      "found ", FormatCount(status.writable_racks(), "writable rack"),
      FormatDetail("full or faulty",
                   FormatRackNames(status, [](const Rack& rack) { return !rack.is_writable(); })));
  if (!kStandardRedundancy.HasEnoughRacks(status.writable_racks()))
    return "writes are refused: " + writable_racks;
  if (status.has_too_few_zones()) return "writes are refused: they need 2 writable zones";
  if (allows_write_outage) return std::nullopt;
  const std::string outage = "a restart would stop writes (--allow-write-outage accepts that): ";
  if (!kStandardRedundancy.HasSpareRack(status.writable_racks())) return outage + writable_racks;
  const std::string essential_racks = FormatRackNames(status, [&](const Rack& rack) {
    return !AcceptsWritesWithout(status, [&](const Rack& other) { return &other == &rack; });
  });
  if (!essential_racks.empty()) {
    return absl::StrCat(outage, "only one zone is writable without ", essential_racks, "; ",
                        writable_racks);
  }
  if (const proto::ClusterStatus::Master* master = FindMasterInEssentialRack(status)) {
    return absl::StrCat(outage, "found ", FormatCount(status.masters_size(), "master"),
                        ", which have no majority without the rack of ", master->name());
  }
  return std::nullopt;
}

}  // namespace rackfs
