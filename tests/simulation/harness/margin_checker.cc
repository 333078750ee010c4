#include "simulation/harness/margin_checker.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "common/status.h"
#include "master/control/cluster_controller.h"
#include "metadata/metadata_state.h"
#include "metadata/queries/storage_scan.h"

namespace rackfs {
namespace {

// Covers the longest delay of a heartbeat, and the leader's refresh interval.
constexpr Duration kReportAllowance = 3s;
// Covers the stall timeout of a disk, and several of the leader's calls to a blocked server.
constexpr Duration kProbeAllowance = 40s;
// After a fault, the time in which the masters may still treat the disk as faulty.
constexpr Duration kRecoveryAllowance = 5s;

constexpr std::array kDomainNames = {"server", "rack", "zone"};

LogIndex GetAppliedIndex(const ServerNode* node) {
  return node->master->GetLog()->GetAppliedIndex();
}

std::string FormatStatus(const ServerNode& leader) {
  std::optional<proto::ClusterStatus> status = leader.master->GetController()->PeekStatus();
  if (!status) return "none";
  status->clear_servers();
  return status->ShortDebugString();
}

bool Contains(const auto& range, const auto& value) {
  return std::ranges::find(range, value) != range.end();
}

}  // namespace

absl::Status MarginChecker::CheckNoMarginIsLowered() {
  RecordFaults();
  const std::vector<ServerNode*> masters = cluster_.GetRunningMasters();
  const auto newest = std::ranges::max_element(masters, {}, GetAppliedIndex);
  if (newest != masters.end() && GetAppliedIndex(*newest) > applied_index_) {
    applied_index_ = GetAppliedIndex(*newest);
    const MetadataState& state = *(*newest)->master->GetState();
    ProtectionLayout layout(state.GetClusterState());
    RecordClasses(state, layout);
    if (spdlog::should_log(spdlog::level::debug)) LogChunks(state.GetClusterState(), layout);
    const std::set<ChunkId> chunk_ids = ListChangedChunks(layout);
    if (!chunk_ids.empty()) SampleDisks(state.GetClusterState().GetServers());
    for (const ChunkId chunk_id : chunk_ids) RETURN_IF_ERROR(CompareLayouts(chunk_id, layout));
    layout.DropSurplusReplicas(layout_);
    layout_ = std::move(layout);
  }
  RecordLeader();
  return absl::OkStatus();
}

absl::Status MarginChecker::CheckPromisesAreMet() {
  const ServerNode* leader = cluster_.FindLeader();
  if (leader == nullptr) return absl::InternalError("no master leads");
  const ClusterState& state = leader->master->GetState()->GetClusterState();
  const ProtectionLayout layout(state);
  RecordFaults();
  SampleDisks(state.GetServers());
  for (const auto& [chunk_id, chunk] : layout.GetChunks()) {
    if (!chunk.is_referenced || !chunk.is_sealed) continue;
    const Tolerance promise =
        GetPromise(chunk.is_single_copy ? layout.FindColdStripe(chunk_id) : nullptr);
    for (const DomainKind kind : {kServer, kRack, kZone}) {
      const auto find_domain = [&](ChunkId member_id, DiskIndex disk) {
        return IsAbsent(member_id, disk, FaultScope::kCurrent) ? 0
                                                               : disk_samples_[disk].domains[kind];
      };
      const int count = layout.CountToleratedFailures(chunk_id, find_domain, promise[kind]);
      if (count >= promise[kind]) continue;
      return absl::InternalError(absl::StrFormat(
          "margin is not restored: chunk_id=%016x domain=%s promised_count=%d actual_count=%d "
          "is_single_copy=%d stripe_count=%d\n%sstatus: %s",
          chunk_id, kDomainNames[kind], promise[kind], count, chunk.is_single_copy,
          chunk.stripe_ids.size(), FormatChunk(chunk_id, layout), FormatStatus(*leader)));
    }
  }
  return absl::OkStatus();
}

void MarginChecker::RecordFaults() {
  const TimePoint now = cluster_.GetWorld().GetTime();
  const Duration suspect_timeout = cluster_.GetOptions().master.control.GetSuspectTimeout();
  for (const ServerNode& node : cluster_.GetNodes()) {
    if (node.is_master) continue;
    const bool is_stopped = !node.IsRunning() || node.process->IsPaused();
    const bool is_blocked = faults_.blocked_servers.contains(node.GetName());
    for (SimulatedDisk* disk : node.disks) {
      const DiskConditions& conditions = disk->GetConditions();
      FaultTimes& times = fault_times_[disk];
      times.is_unusable = is_stopped || is_blocked || conditions.is_stalled;
      const Duration delay = is_stopped ? suspect_timeout + kReportAllowance : kProbeAllowance;
      times.detection_time =
          times.is_unusable ? std::min(times.detection_time, now + delay) : kNoDeadline;
      if (times.is_unusable || node.ready_time > now || node.host->GetInterface().is_isolated ||
          conditions.error_probability > 0 || conditions.is_read_only ||
          disk->GetSlowedOperationEndTime() > now) {
        times.last_fault_time = now;
      }
    }
  }
}

void MarginChecker::RecordLeader() {
  const ServerNode* leader = cluster_.FindLeader();
  if (leader == nullptr || leader->process->IsPaused()) return;
  const TimePoint now = cluster_.GetWorld().GetTime();
  const auto& log = *leader->master->GetLog();
  if (std::exchange(leader_ballot_, log.GetLeadership()->ballot) != log.GetLeadership()->ballot)
    leader_start_time_ = now;
  const auto is_applied = [&](const MemberStatus& status) {
    return status.durable_log_index <= applied_index_;
  };
  if (now > leader_start_time_ + kReportAllowance &&
      std::ranges::all_of(log.GetMemberStatuses(), is_applied)) {
    idle_time_ = now;
  }
}

void MarginChecker::RecordClasses(const MetadataState& state, const ProtectionLayout& layout) {
  std::set<ChunkId> standard_ids;
  for (metadata::StorageScanner scanner; !scanner.IsFinished();) {
    scanner.ScanStep(state.GetTables(), 0, [&](ChunkId chunk_id, const auto& use) {
      (use.is_cold ? cold_target_ids_ : standard_ids).insert(chunk_id);
    });
  }
  for (const ChunkId chunk_id : standard_ids) {
    if (cold_target_ids_.contains(chunk_id)) standard_target_ids_.insert(chunk_id);
  }
  for (const auto& [chunk_id, chunk] : layout.GetChunks()) {
    const Stripe* stripe = layout.FindColdStripe(chunk_id);
    if (stripe != nullptr && (chunk.is_single_copy || cold_promises_.contains(chunk_id)))
      cold_promises_[chunk_id] = GetPromise(stripe);
  }
}

std::set<ChunkId> MarginChecker::ListChangedChunks(const ProtectionLayout& layout) const {
  std::set<ChunkId> chunk_ids;
  for (const auto& [chunk_id, old_chunk] : layout_.GetChunks()) {
    const auto chunk = layout.GetChunks().find(chunk_id);
    if (chunk == layout.GetChunks().end()) continue;
    if (old_chunk.stripe_ids != chunk->second.stripe_ids) chunk_ids.insert(chunk_id);
    const auto is_listed = [&](DiskIndex disk) {
      return Contains(chunk->second.good_disks, disk) || Contains(chunk->second.bad_disks, disk);
    };
    if (std::ranges::all_of(old_chunk.good_disks, is_listed)) continue;
    chunk_ids.insert(chunk_id);
    for (const StripeId stripe_id : old_chunk.stripe_ids) {
      const std::vector<ChunkId>& member_ids = layout_.GetStripe(stripe_id).chunk_ids;
      chunk_ids.insert(member_ids.begin(), member_ids.end());
    }
  }
  std::erase_if(chunk_ids, [&](ChunkId chunk_id) {
    return !layout.GetChunks().contains(chunk_id) || !layout.GetChunks().at(chunk_id).is_referenced;
  });
  return chunk_ids;
}

absl::Status MarginChecker::CompareLayouts(ChunkId chunk_id, const ProtectionLayout& layout) const {
  Tolerance promise = GetPromise(nullptr);
  if (const auto cold_promise = cold_promises_.find(chunk_id);
      cold_promise != cold_promises_.end()) {
    const bool is_chosen =
        standard_target_ids_.contains(chunk_id) && !layout.GetChunks().at(chunk_id).is_single_copy;
    for (const DomainKind kind : {kServer, kRack, kZone}) {
      const int count = cold_promise->second[kind];
      promise[kind] = is_chosen ? std::min(promise[kind], count) : count;
    }
  }
  for (const DomainKind kind : {kServer, kRack, kZone}) {
    int old_count = 0;
    int new_count = 0;
    const auto is_lowered = [&](FaultScope scope) {
      const auto find_domain = [&](ChunkId member_id, DiskIndex disk) {
        // A command that only records a fault lowers nothing.
        const auto member = layout.GetChunks().find(member_id);
        const bool is_bad =
            member != layout.GetChunks().end() && Contains(member->second.bad_disks, disk);
        return is_bad || IsAbsent(member_id, disk, scope) ? 0 : disk_samples_[disk].domains[kind];
      };
      new_count = layout.CountToleratedFailures(chunk_id, find_domain, promise[kind]);
      if (new_count == promise[kind]) return false;
      old_count = layout_.CountToleratedFailures(chunk_id, find_domain, promise[kind]);
      return new_count < old_count;
    };
    if (!is_lowered(FaultScope::kRecent) || !is_lowered(FaultScope::kDetectable)) continue;
    const auto& old_chunk = layout_.GetChunks().at(chunk_id);
    const auto& chunk = layout.GetChunks().at(chunk_id);
    return absl::InternalError(absl::StrFormat(
        "the masters have lowered a margin: chunk_id=%016x domain=%s old_count=%d new_count=%d "
        "old_stripes=[%s] new_stripes=[%s] was_cold=%d log_index=%d\nbefore:\n%safter:\n%s",
        chunk_id, kDomainNames[kind], old_count, new_count,
        absl::StrJoin(old_chunk.stripe_ids, ","), absl::StrJoin(chunk.stripe_ids, ","),
        cold_promises_.contains(chunk_id), applied_index_, FormatChunk(chunk_id, layout_),
        FormatChunk(chunk_id, layout)));
  }
  return absl::OkStatus();
}

// The counts are those of docs/design/stripe-placement.md and docs/storage-classes.md.
MarginChecker::Tolerance MarginChecker::GetPromise(const Stripe* cold_stripe) const {
  const int zone_count = cluster_.GetOptions().zone_count >= 3 ? 1 : 0;
  if (cold_stripe == nullptr) return {3, 2, zone_count};
  return {cold_stripe->parity_count, cold_stripe->parity_count / cold_stripe->max_members_per_rack,
          zone_count};
}

void MarginChecker::SampleDisks(const ServerTable& servers) {
  std::array<std::map<std::string, size_t>, kDomainKindCount> domain_indexes;
  disk_samples_.assign(servers.GetDiskCount(), {});
  for (DiskIndex index = 0; index < servers.GetDiskCount(); ++index) {
    DiskSample& sample = disk_samples_[index];
    sample.node = &cluster_.GetNode(servers.GetServerOfDisk(index).name);
    sample.disk = sample.node->host->FindDisk(servers.GetDisk(index).path);
    const std::array names = {sample.node->GetName(), sample.node->host->GetRack(),
                              sample.node->zone};
    for (const DomainKind kind : {kServer, kRack, kZone}) {
      auto& indexes = domain_indexes[kind];
      const size_t bit_index = indexes.try_emplace(names[kind], indexes.size()).first->second;
      RACKFS_CHECK(bit_index < 64);
      sample.domains[kind] = DomainMask{1} << bit_index;
    }
    sample.is_available = servers.IsDiskAvailable(index);
    for (const std::string& path : sample.disk->ListFiles()) {
      absl::string_view name = path;
      ChunkId chunk_id = 0;
      if (absl::ConsumePrefix(&name, "replicas/") &&
          absl::SimpleHexAtoi(name.substr(0, 16), &chunk_id)) {
        sample.stored_chunk_ids.insert(chunk_id);
      }
    }
  }
}

bool MarginChecker::IsAbsent(ChunkId chunk_id, DiskIndex disk, FaultScope scope) const {
  const DiskSample& sample = disk_samples_[disk];
  const FaultTimes& times = fault_times_.at(sample.disk);
  if (!sample.is_available) return true;
  // The masters learn of a destroyed file only when it is read.
  if (scope == FaultScope::kDetectable) return times.detection_time <= idle_time_;
  if (!sample.stored_chunk_ids.contains(chunk_id)) return true;
  if (scope == FaultScope::kCurrent) return times.is_unusable;
  return times.last_fault_time + kRecoveryAllowance >= idle_time_;
}

void MarginChecker::LogChunks(const ClusterState& state, const ProtectionLayout& layout) {
  const auto format_disk = [&](std::string* text, DiskIndex disk) {
    *text += state.GetServers().GetServerOfDisk(disk).name;
  };
  for (const auto& [chunk_id, chunk] : layout.GetChunks()) {
    const std::string text = absl::StrFormat(
        "is_single_copy=%d stripes=[%s] good=[%s] bad=[%s]", chunk.is_single_copy,
        absl::StrJoin(chunk.stripe_ids, ","), absl::StrJoin(chunk.good_disks, ",", format_disk),
        absl::StrJoin(chunk.bad_disks, ",", format_disk));
    if (std::exchange(logged_chunks_[chunk_id], text) != text)
      spdlog::debug("layout: chunk_id={:016x} {}", chunk_id, text);
  }
}

std::string MarginChecker::FormatChunk(ChunkId chunk_id, const ProtectionLayout& layout) const {
  std::string text;
  const auto append_replicas = [&](ChunkId member_id) {
    const ProtectionLayout::Chunk& member = layout.GetChunks().at(member_id);
    absl::StrAppendFormat(&text, "  chunk_id=%016x is_referenced=%d is_single_copy=%d", member_id,
                          member.is_referenced, member.is_single_copy);
    for (const DiskIndex disk : member.good_disks) {
      const char* suffix = IsAbsent(member_id, disk, FaultScope::kRecent) ? "(recent fault)" : "";
      if (IsAbsent(member_id, disk, FaultScope::kDetectable)) suffix = "(absent)";
      absl::StrAppend(&text, " ", disk_samples_[disk].node->GetName(), suffix);
    }
    for (const DiskIndex disk : member.bad_disks)
      absl::StrAppend(&text, " ", disk_samples_[disk].node->GetName(), "(bad)");
    text += "\n";
  };
  append_replicas(chunk_id);
  for (const StripeId stripe_id : layout.GetChunks().at(chunk_id).stripe_ids) {
    const Stripe& stripe = layout.GetStripe(stripe_id);
    absl::StrAppendFormat(&text, " stripe_id=%d parity_count=%d rack_limit=%d zone_limit=%d\n",
                          stripe_id, stripe.parity_count, stripe.max_members_per_rack,
                          stripe.max_members_per_zone);
    std::ranges::for_each(stripe.chunk_ids, append_replicas);
  }
  return text;
}

}  // namespace rackfs
