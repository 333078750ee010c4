#include "cli/status_report.h"

#include <algorithm>
#include <set>

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <google/protobuf/reflection.h>
#include <nlohmann/json.hpp>

#include "common/constants.h"
#include "common/feature_level.h"
#include "common/master_racks.h"
#include "common/units.h"
#include "metadata/cluster/redundancy_policy.h"
#include "protocol/cluster_status.h"

namespace rackfs {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr size_t kMaxListedNameCount = 8;

std::string FormatSeconds(uint64_t seconds) {
  return FormatDuration(std::chrono::seconds(seconds));
}

std::string FormatMasters(const proto::ClusterStatus& status) {
  std::string text = absl::StrFormat(
      "%d of %d available, leader %s; service survives %s",
      std::ranges::count_if(status.masters(), IsVoting), status.masters_size(), status.leader(),
      FormatCount(CountToleratedMasterFailures(status), "more master failure"));
  for (const auto& master : status.masters()) {
    if (IsVoting(master)) continue;
    absl::StrAppend(&text, "; ", master.name(),
                    master.is_reachable() ? " is recovering" : " is unreachable");
  }
  return text;
}

std::string FormatChunkservers(const proto::ClusterStatus& status) {
  const proto::ServerCounts& counts = status.chunkservers();
  std::string text =
      absl::StrFormat("%d live, %d suspect, %d dead; %s", counts.live(), counts.suspect(),
                      counts.dead(), FormatCount(status.writable_racks(), "writable rack"));
  std::vector<std::string> down_racks;
  for (const auto& rack : status.racks()) {
    if (rack.chunkservers().live() == 0) down_racks.push_back(rack.name() + " is down");
  }
  if (!down_racks.empty()) absl::StrAppend(&text, "; ", FormatNames(std::move(down_racks)));
  return text;
}

std::string FormatNonvotingMasterNames(const proto::ClusterStatus& status) {
  std::vector<std::string> names;
  for (const auto& master : status.masters()) {
    if (!IsVoting(master)) names.push_back(master.name());
  }
  return FormatNames(std::move(names));
}

// Returns an empty string if no server is in maintenance.
std::string FormatMaintenance(const proto::ClusterStatus& status) {
  std::vector<std::string> racks;
  for (const auto& rack : status.racks()) {
    if (rack.servers_in_maintenance() == 0) continue;
    racks.push_back(FormatCount(rack.servers_in_maintenance(), "server") + " in " + rack.name());
  }
  return FormatNames(std::move(racks));
}

std::string FormatCapacity(const proto::ClusterStatus& status) {
  return absl::StrFormat("%s free of %s raw, enough for %s of files",
                         FormatSize(status.available_bytes()), FormatSize(status.capacity_bytes()),
                         FormatSize(status.available_file_bytes()));
}

std::string FormatFeatureLevel(FeatureLevel level) {
  if (level >= kMaxFeatureLevel) return absl::StrCat(level);
  return absl::StrFormat("%d; once every server is upgraded, run `rackfs raise-feature-level %d`",
                         level, kMaxFeatureLevel);
}

// An unset rate is the full rate.
proto::BackgroundPolicy FillDefaultRates(const proto::BackgroundPolicy& policy) {
  proto::BackgroundPolicy result;
  result.set_repair_rate(1);
  result.set_rebalance_rate(1);
  result.set_scrub_rate(1);
  result.set_deletion_rate(1);
  result.MergeFrom(policy);
  return result;
}

std::string FormatRepair(const proto::ClusterStatus& status) {
  const proto::ClusterStatus::Repair& repair = status.repair();
  if (!status.freeze_reason().empty()) return "stopped while the cluster is frozen";
  if (status.is_awaiting_server_quorum()) return "stopped until the masters are confirmed";
  if (repair.is_held()) return "restricted to last replicas, because many servers are silent";
  if (FillDefaultRates(status.background_policy()).repair_rate() == 0) {
    return "PAUSED by the background policy; " + FormatSize(repair.remaining_bytes()) +
           " remaining";
  }
  if (repair.remaining_bytes() == 0 && repair.running_tasks() == 0) {
    if (status.chunks().under_replicated() == 0) return "idle";
    if (status.chunkservers().suspect() == 0) return "waiting for faulty disks or dead servers";
    if (!repair.down_zones().empty()) {
      return absl::StrCat(
          "waits for liveness.zone_timeout or `rackfs drain ZONE`; zones that are down: ",
          FormatNames({repair.down_zones().begin(), repair.down_zones().end()}));
    }
    return FormatMaintenance(status).empty()
               ? "starts if the suspect servers do not return within liveness.dead_timeout"
               : "starts after liveness.dead_timeout, but not before a server's maintenance ends";
  }
  if (repair.running_tasks() == 0) {
    return FormatSize(repair.remaining_bytes()) +
           " remaining, waiting for a source and a writable rack";
  }
  return absl::StrFormat("%s remaining, %s at %s, about %s", FormatSize(repair.remaining_bytes()),
                         FormatCount(repair.running_tasks(), "task"),
                         FormatRate(status.traffic().repair()),
                         FormatSeconds(repair.estimated_seconds()));
}

std::string FormatParityCoverage(const proto::ClusterStatus::Parity& parity) {
  if (!parity.has_bytes_without_parity()) return "still being counted";
  return absl::StrFormat(
      "%s without parity, %s in %s, %s overhead", FormatSize(parity.bytes_without_parity()),
      FormatSize(parity.bytes_with_parity()), FormatCount(parity.stripes(), "stripe"),
      FormatSize(parity.overhead_bytes()));
}

// The result is empty if there is nothing to state yet.
std::string FormatParityPromise(const proto::ClusterStatus::Parity& parity) {
  std::vector<std::string> parts;
  if (parity.has_tolerated_server_failures()) {
    parts.push_back("encoded data survives the loss of any " +
                    FormatCount(parity.tolerated_server_failures(), "server"));
  }
  if (!parity.inactive_reason().empty())
    parts.push_back("not encoding: " + parity.inactive_reason());
  return absl::StrJoin(parts, "; ");
}

std::string FormatColdCoverage(const proto::ColdStatus& cold) {
  if (!cold.has_scan_age_ms()) return "still being scanned";
  return absl::StrFormat(
      "%s with one copy in %s, %s overhead%s; %s", FormatSize(cold.cold_bytes()),
      FormatCount(cold.stripes(), "stripe"), FormatSize(cold.overhead_bytes()),
      cold.remainder_bytes() == 0
          ? ""
          : ", " + FormatSize(cold.remainder_bytes()) + " too little to encode",
      cold.code().empty() ? "not encoding: " + cold.inactive_reason() : cold.code());
}

std::string FormatScrub(const proto::ClusterStatus::Scrub& scrub) {
  return absl::StrFormat("all data verified within %s (period %s), %s found",
                         FormatSeconds(scrub.oldest_unverified_age_seconds()),
                         FormatSeconds(scrub.period_seconds()),
                         FormatCount(scrub.damaged_replicas_found(), "damaged or missing replica"));
}

std::string FormatTeamLoad(const proto::ClusterStatus::TeamLoad& team) {
  return absl::StrFormat("%s: %.0f requests/s, requested reads %s, writes %s", team.name(),
                         team.requests_per_second(),
                         FormatRate(team.requested_read_bytes_per_second()),
                         FormatRate(team.committed_bytes_per_second()));
}

std::string FormatBackup(const proto::ClusterStatus& status) {
  if (!status.has_backup_age_seconds()) {
    return "NONE: no file survives the loss of all masters. Run `rackfs master-state backup`";
  }
  return "the latest of the masters is " + FormatSeconds(status.backup_age_seconds()) + " old";
}

std::string FormatZones(const proto::ClusterStatus& status) {
  if (status.is_spread_over_zones()) {
    return "every chunk is in as many zones as are writable, up to three, and survives an outage";
  }
  const proto::ClusterStatus::FailureTolerance tolerance = GetFailureTolerance(status);
  return tolerance.has_zones() && tolerance.zones() == 0
             ? "SOME DATA DOES NOT SURVIVE THE LOSS OF A ZONE; it moves when another zone has room"
             : "replicas are being checked and moved; some may still share a zone";
}

// Returns the zones whose outage would stop the writes, in a cluster that is meant to survive one.
std::vector<std::string> ListEssentialZones(const proto::ClusterStatus& status) {
  using Rack = proto::ClusterStatus::Rack;
  std::set<std::string> zones;
  for (const Rack& rack : status.racks()) {
    if (!rack.zone().empty() && !rack.is_draining()) zones.insert(rack.zone());
  }
  if (!RedundancyPolicy::CanTolerateZoneOutage(zones.size()) ||
      !AcceptsWritesWithout(status, [](const Rack&) { return false; })) {
    return {};
  }
  std::erase_if(zones, [&](const std::string& zone) {
    return AcceptsWritesWithout(status, [&](const Rack& rack) { return rack.zone() == zone; });
  });
  return {zones.begin(), zones.end()};
}

std::string FormatTolerance(const proto::ClusterStatus::FailureTolerance& tolerance,
                            bool is_degraded) {
  if (tolerance.servers() == 0) return "One more failure can lose data.";
  const auto format_failures = [&](uint32_t count, const char* domain) {
    return absl::StrCat(
        is_degraded ? "" : "any ",
        FormatCount(count, absl::StrCat(is_degraded ? "more " : "", domain, " failure")));
  };
  const std::string servers = format_failures(tolerance.servers(), "server");
  if (tolerance.racks() == 0) return "It survives " + servers + ", but not the loss of a rack.";
  return absl::StrCat("It survives ", format_failures(tolerance.racks(), "rack"),
                      tolerance.servers() > tolerance.racks() ? " or " + servers : "", ".");
}

struct SafetyAssessment {
  // The value of safety.level in JSON.
  const char* level;
  std::string headline;
};

// The known faults come before what is not checked.
SafetyAssessment AssessSafety(const proto::ClusterStatus& status) {
  if (status.is_awaiting_server_quorum()) {
    return {"not_checked",
            "DATA IS NOT CHECKED: the masters do not know yet whether their state is the latest."};
  }
  if (!status.freeze_reason().empty()) {
    return {"not_checked",
            "DATA IS NOT CHECKED: frozen masters do not know what the disks hold. Run `rackfs "
            "fsck`."};
  }
  const proto::ClusterStatus::Chunks& chunks = status.chunks();
  if (chunks.recoverable() > 0 && chunks.unavailable() == 0) {
    return {"at_risk",
            absl::StrFormat(
                "DATA IS AT RISK: only parity holds %s. Reads decode them until they are rebuilt.",
                FormatCount(chunks.recoverable(), "chunk"))};
  }
  if (CountKnownMissingRacks(chunks) == kStandardRedundancy.GetCopyCount()) {
    return {"unavailable",
            absl::StrFormat(
                "DATA IS UNAVAILABLE: no good replica on a live server for %s. Run `rackfs fsck`.",
                FormatCount(std::max(chunks.unavailable(), chunks.lost()), "chunk"))};
  }
  if (chunks.max_missing_racks() > CountKnownMissingRacks(chunks)) {
    return {"at_risk", absl::StrFormat("DATA MAY BE %s: chunks with faulty, damaged or unchecked "
                                       "replicas are still being examined.",
                                       CountAssuredRacks(chunks) == 0 ? "UNAVAILABLE" : "AT RISK")};
  }
  if (chunks.single_replica() > 0) {
    return {
        "at_risk",
        absl::StrFormat("DATA IS AT RISK: only one rack holds %s. One more failure can lose data.",
                        FormatCount(chunks.single_replica(), "chunk"))};
  }
  const proto::ClusterStatus::FailureTolerance tolerance = GetFailureTolerance(status);
  if (!tolerance.is_checked()) {
    return {"not_checked", "DATA IS NOT CHECKED: the leader is still examining the cold stripes."};
  }
  const bool is_degraded = chunks.under_replicated() > 0;
  const std::string failures = FormatTolerance(tolerance, is_degraded);
  const proto::ColdStatus& cold = status.cold();
  if (cold.crowded_stripes() > 0) {
    return {"at_risk",
            absl::StrFormat(
                "DATA MAY BE AT RISK: too many members share a server, rack or zone in %s. %s",
                FormatCount(cold.crowded_stripes(), "cold stripe"), failures)};
  }
  if (is_degraded) {
    const bool is_at_risk =
        tolerance.servers() == 0 ||
        (cold.stripes() > 0 && cold.has_min_margin() && cold.min_margin() < kMinSafeMargin);
    return {is_at_risk ? "at_risk" : "degraded",
            absl::StrFormat("%s: %s %s. %s",
                            is_at_risk ? "DATA IS AT RISK" : "Data is safe but degraded",
                            cold.stripes() > 0 ? "repair is needed for" : "only two racks hold",
                            FormatCount(chunks.under_replicated(), "chunk"), failures)};
  }
  if (tolerance.racks() == 0) {
    return {"at_risk", "DATA IS AT RISK: some chunks lack copies in other racks. " + failures};
  }
  return {"safe", absl::StrCat("Data is safe: ",
                               cold.stripes() > 0
                                   ? "every chunk is in three racks or in a complete cold stripe. "
                                   : "every chunk is in three racks. ",
                               failures)};
}

Json ConvertMessageToJson(const Message& message);

Json ConvertFieldToJson(const Message& message, const FieldDescriptor* field) {
  const auto& reflection = *message.GetReflection();
  if (field->is_repeated() && field->type() == FieldDescriptor::TYPE_STRING) {
    const auto values = reflection.GetRepeatedFieldRef<std::string>(message, field);
    return std::vector<std::string>(values.begin(), values.end());
  }
  if (field->is_repeated()) {
    Json elements = Json::array();
    for (const Message& element : reflection.GetRepeatedFieldRef<Message>(message, field)) {
      elements.push_back(ConvertMessageToJson(element));
    }
    return elements;
  }
  if (field->has_optional_keyword() && !reflection.HasField(message, field)) return nullptr;
  switch (field->type()) {
    case FieldDescriptor::TYPE_MESSAGE:
      return ConvertMessageToJson(reflection.GetMessage(message, field));
    case FieldDescriptor::TYPE_STRING:
      return reflection.GetString(message, field);
    case FieldDescriptor::TYPE_BOOL:
      return reflection.GetBool(message, field);
    case FieldDescriptor::TYPE_DOUBLE:
      return reflection.GetDouble(message, field);
    case FieldDescriptor::TYPE_UINT32:
      return reflection.GetUInt32(message, field);
    case FieldDescriptor::TYPE_INT32:
      return reflection.GetInt32(message, field);
    case FieldDescriptor::TYPE_INT64:
      return reflection.GetInt64(message, field);
    case FieldDescriptor::TYPE_FIXED64:
      return FormatIdentifier(reflection.GetUInt64(message, field));
    default:
      return reflection.GetUInt64(message, field);
  }
}

// Protobuf's own JSON mapping prints 64-bit integers as strings.
Json ConvertMessageToJson(const Message& message) {
  Json object = Json::object();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    object[field->name()] = ConvertFieldToJson(message, field);
  }
  return object;
}

std::string FormatDiskNames(const proto::ClusterStatus& status, bool selects_slow_disks) {
  std::vector<std::string> names;
  for (const proto::ClusterStatus::Fault& fault : status.faults()) {
    if (!fault.disk_path().empty() && (fault.state() == kSlowState) == selects_slow_disks)
      names.push_back(fault.server() + ":" + fault.disk_path());
  }
  return FormatNames(std::move(names));
}

}  // namespace

std::string FormatNames(std::vector<std::string> names) {
  std::ranges::sort(names);
  if (names.size() > kMaxListedNameCount) {
    names.resize(kMaxListedNameCount);
    names.emplace_back("...");
  }
  return absl::StrJoin(names, ", ");
}

std::string FormatServerNames(const proto::ClusterStatus& status, std::string_view state) {
  std::vector<std::string> names;
  for (const proto::ClusterStatus::Fault& fault : status.faults()) {
    if (fault.disk_path().empty() && fault.state() == state) names.push_back(fault.server());
  }
  return FormatNames(std::move(names));
}

std::string FormatFaultyDiskNames(const proto::ClusterStatus& status) {
  return FormatDiskNames(status, /*selects_slow_disks=*/false);
}

std::string FormatSafety(const proto::ClusterStatus& status) {
  return AssessSafety(status).headline;
}

std::vector<std::string> ListStatusWarnings(const proto::ClusterStatus& status) {
  std::vector<std::string> warnings;
  if (status.is_awaiting_server_quorum()) {
    warnings.emplace_back(
        "THE MASTERS ARE WAITING: too few chunkservers have confirmed their state. Start the "
        "chunkservers, or see `rackfs accept-restore`.");
  }
  if (!status.freeze_reason().empty()) {
    warnings.push_back(absl::StrCat("THE CLUSTER IS FROZEN: ", status.freeze_reason(),
                                    ". See `rackfs accept-restore`."));
  }
  if (!kStandardRedundancy.HasEnoughRacks(status.writable_racks())) {
    warnings.push_back(absl::StrFormat("WRITES ARE REFUSED: they need %d writable racks, found %d.",
                                       kStandardRedundancy.GetCopyCount(),
                                       status.writable_racks()));
  }
  if (status.has_too_few_zones()) {
    warnings.emplace_back("WRITES ARE REFUSED: they need 2 writable zones.");
  }
  if (const auto& zones = status.repair().down_zones(); !zones.empty()) {
    warnings.push_back("Zones that are down: " + FormatNames({zones.begin(), zones.end()}) + ".");
  }
  if (std::vector<std::string> zones = ListEssentialZones(status); !zones.empty()) {
    warnings.push_back(absl::StrCat(
        "The outage of one of these zones would stop writes: ", FormatNames(std::move(zones)),
        ". They need 3 writable racks in 2 other zones."));
  }
  if (const std::string names = FormatNonvotingMasterNames(status); !names.empty()) {
    warnings.push_back(absl::StrCat(
        CountToleratedMasterFailures(status) == 0 ? "ONE MORE MASTER FAILURE STOPS SERVICE. " : "",
        "Unreachable or recovering masters: ", names, "."));
  }
  if (const std::string name = FormatServerNames(status, kSnapshotFailureState); !name.empty()) {
    warnings.push_back("The leader " + name +
                       " cannot store a snapshot, so its log grows. Check the space of its disk.");
  }
  MasterRacks master_racks;
  MasterRacks master_zones("zone");
  for (const auto& master : status.masters()) {
    master_racks.AddMaster(master.rack());
    master_zones.AddMaster(master.zone());
  }
  std::optional<std::string> risk = master_racks.DescribeOutageRisk();
  if (!risk) risk = master_zones.DescribeOutageRisk();
  if (risk) warnings.push_back(absl::StrCat("Too few masters: ", *risk, "."));
  for (const auto& [state, count] : {std::pair{"dead", status.chunkservers().dead()},
                                     {"suspect", status.chunkservers().suspect()}}) {
    if (count == 0) continue;
    warnings.push_back(absl::StrFormat("%s: %s.",
                                       FormatCount(count, absl::StrCat(state, " chunkserver")),
                                       FormatServerNames(status, state)));
  }
  if (const std::string names = FormatServerNames(status, kRestartingState); !names.empty()) {
    warnings.push_back("Chunkservers that keep restarting: " + names + ". Check their logs.");
  }
  if (const std::string names = FormatServerNames(status, kSlowState); !names.empty()) {
    warnings.push_back("Chunkservers with a slow or blocked link: " + names +
                       ". Check their network, firewall and MTU.");
  }
  if (const std::string names = FormatDiskNames(status, /*selects_slow_disks=*/true);
      !names.empty()) {
    warnings.push_back("Slow disks: " + names + ".");
  }
  if (status.faulty_disks() > 0) {
    warnings.push_back(absl::StrFormat("Failed or unhealthy: %s (%s).",
                                       FormatCount(status.faulty_disks(), "disk"),
                                       FormatFaultyDiskNames(status)));
  }
  if (const std::string racks = FormatMaintenance(status); !racks.empty()) {
    warnings.push_back(absl::StrCat("Maintenance postpones repair for ", racks, "."));
  }
  if (const uint64_t count = status.chunks().lost_for_backup(); count > 0) {
    warnings.push_back(absl::StrFormat(
        "The latest backup may need %s that no file uses%s. Run `rackfs master-state backup`.",
        FormatCount(count, "lost chunk"),
        status.chunkservers().dead() > 0 ? ", unless a dead server returns" : ""));
  }
  if (status.scrub().oldest_unverified_age_seconds() > status.scrub().period_seconds()) {
    warnings.emplace_back("The scrub is overdue: some data was not verified within scrub.period.");
  }
  return warnings;
}

std::vector<std::pair<std::string, std::string>> ListStatusDetails(
    const proto::ClusterStatus& status) {
  std::vector<std::pair<std::string, std::string>> lines;
  const auto add_line = [&](const char* label, const std::string& text) {
    lines.emplace_back(label, text);
  };
  add_line("Masters", FormatMasters(status));
  add_line("Chunkservers", FormatChunkservers(status));
  add_line("Feature level", FormatFeatureLevel(status.feature_level()));
  const proto::ClusterStatus::Chunks& chunks = status.chunks();
  add_line("Chunks",
           absl::StrFormat(
               "%d total, %d under-replicated, %s%d unavailable, %d lost", chunks.total(),
               chunks.under_replicated(),
               chunks.recoverable() > 0 ? absl::StrCat(chunks.recoverable(), " recoverable, ") : "",
               chunks.unavailable(), chunks.lost()));
  if (status.has_parity()) {
    add_line("Parity", FormatParityCoverage(status.parity()));
    if (const std::string text = FormatParityPromise(status.parity()); !text.empty())
      add_line("", text);
  }
  if (status.has_cold()) {
    add_line("Cold", FormatColdCoverage(status.cold()));
    if (const std::string text = FormatColdProgress(status); !text.empty()) add_line("", text);
    if (status.cold().stripes() > 0 && status.cold().has_min_margin()) {
      const int margin = status.cold().min_margin();
      add_line("", margin < 0 ? "the weakest stripe lacks more members than it can rebuild"
                              : absl::StrCat("the weakest stripe can lose ",
                                             FormatCount(margin, "more member"),
                                             "; decoded reads need one to spare"));
    }
  }
  if (status.has_is_spread_over_zones()) add_line("Zones", FormatZones(status));
  add_line("Repair", FormatRepair(status));
  add_line("Scrub", FormatScrub(status.scrub()));
  for (int index = 0; index < status.blocked_deletions_size(); ++index) {
    const auto& blocked = status.blocked_deletions(index);
    add_line(index == 0 ? "Deletion" : "",
             absl::StrCat(FormatCount(blocked.replicas(), "unused replica"), " kept ",
                          blocked.description()));
  }
  add_line("Backup", FormatBackup(status));
  add_line("Background", FormatBackgroundPolicy(status.background_policy()));
  add_line("Capacity", FormatCapacity(status));
  add_line("Clients", absl::StrFormat("read %s, write %s over all replicas",
                                      FormatRate(status.traffic().client_read()),
                                      FormatRate(status.traffic().client_write())));
  for (int index = 0; index < status.busiest_teams_size(); ++index) {
    add_line(index == 0 ? "Busiest teams" : "", FormatTeamLoad(status.busiest_teams(index)));
  }
  return lines;
}

std::string FormatColdProgress(const proto::ClusterStatus& status) {
  const proto::ColdStatus& cold = status.cold();
  std::vector<std::string> parts;
  const auto add_part = [&](uint64_t byte_count, const char* action, const std::string& reason) {
    if (byte_count == 0) return;
    parts.push_back(absl::StrCat(FormatSize(byte_count), " to ", action,
                                 reason.empty() ? "" : " (" + reason + ")"));
  };
  add_part(cold.bytes_to_encode(), "encode", cold.inactive_reason());
  add_part(cold.bytes_to_reduce(), "reduce to one copy", cold.reduction_wait_reason());
  add_part(cold.bytes_to_restore(), "restore to three copies", cold.restoration_wait_reason());
  if (cold.crowded_stripes() > 0) {
    parts.push_back(FormatCount(cold.crowded_stripes(), "stripe") +
                    (GetFailureTolerance(status).is_checked() ? " to spread" : " to check"));
  }
  if (cold.stripes_to_replace() > 0)
    parts.push_back(FormatCount(cold.stripes_to_replace(), "stripe") + " to replace");
  return absl::StrJoin(parts, ", ");
}

std::vector<std::string> FormatStatus(const proto::ClusterStatus& status) {
  std::vector<std::string> lines = ListStatusWarnings(status);
  lines.insert(lines.begin(), FormatSafety(status));
  lines.emplace_back();
  for (const auto& [label, text] : ListStatusDetails(status)) {
    lines.push_back(absl::StrFormat("%-14s%s", label, text));
  }
  return lines;
}

Json ConvertStatusToJson(const proto::ClusterStatus& status) {
  const proto::ClusterStatus::FailureTolerance tolerance = GetFailureTolerance(status);
  const proto::ClusterStatus::Chunks& chunks = status.chunks();
  const bool is_readable =
      status.freeze_reason().empty() && !status.is_awaiting_server_quorum() &&
      (CountAssuredRacks(chunks) > 0 || (chunks.recoverable() > 0 && chunks.unavailable() == 0));
  Json report = {
      {"safety",
       {{"level", AssessSafety(status).level},
        {"is_all_data_readable", is_readable},
        {"tolerated_server_failures", tolerance.servers()},
        {"tolerated_rack_failures", tolerance.racks()},
        {"tolerated_zone_failures", tolerance.has_zones() ? Json(tolerance.zones()) : Json()},
        {"tolerated_master_failures", CountToleratedMasterFailures(status)}}}};
  report.update(ConvertMessageToJson(status));
  report.erase("failure_tolerance");
  report["background_policy"] = ConvertMessageToJson(FillDefaultRates(status.background_policy()));
  return report;
}

std::string FormatBackgroundPolicy(const proto::BackgroundPolicy& policy) {
  const proto::BackgroundPolicy rates = FillDefaultRates(policy);
  return absl::StrFormat("repair %g%%, rebalance %g%%, scrub %g%%, deletion %g%%",
                         rates.repair_rate() * 100, rates.rebalance_rate() * 100,
                         rates.scrub_rate() * 100, rates.deletion_rate() * 100);
}

}  // namespace rackfs
