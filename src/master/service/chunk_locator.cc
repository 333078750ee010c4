#include "master/service/chunk_locator.h"

#include <algorithm>
#include <ranges>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "common/check.h"
#include "master/control/placement/file_capacity.h"
#include "master/control/repair/stripe_outages.h"
#include "master/encoding/stripe_sources.h"
#include "protocol/signed_message.h"
#include "protocol/stripe_layout.h"

namespace rackfs {
namespace {

// Readers try a replica last after this silence. A wrong guess costs nothing but locality.
constexpr Duration kReadAvoidanceSilence = 2s;

constexpr Duration kCapacityCacheLifetime = 1s;
// Bounds the work of GetVerificationTimeMs().
constexpr size_t kMaxVerifiedExtentCount = 8192;
constexpr std::string_view kGoodState = "good";

constexpr int kMaxDecoderCount = 8;
// For one lookup. A token with decoders has several kilobytes.
constexpr int kMaxExaminedStripeCount = 16;

// A listing with replica checks ends after this many chunk records, which take about 1 ms.
constexpr size_t kMaxCheckedRecordCount = 8192;
// A file with more extents needs its own lookups.
constexpr uint64_t kMaxCheckedExtentCount = 128;

bool HasParity(const StripeTable& stripes, ChunkId chunk_id) {
  return stripes.IsCommittedMember(chunk_id) ||
         stripes.IsCommittedMember(chunk_id, proto::STORAGE_CLASS_COLD);
}

}  // namespace

void ChunkLocator::AddLimits(proto::AllocateChunks& request) const {
  request.set_chunk_bytes(settings_.chunk_bytes);
  request.set_overhead_allowance_bytes(settings_.overhead_allowance_bytes);
}

void ChunkLocator::CompleteAllocation(proto::AllocatedChunk& chunk) const {
  const ClusterState& cluster = state_.GetClusterState();
  // A repeated request returns its stored result, whose chunk may have been sealed since.
  const bool is_open = cluster.GetOpenChunks().contains(chunk.chunk_id());
  proto::ChunkGrant grant;
  for (proto::ReplicaLocation& location : *chunk.mutable_replicas()) {
    const std::optional<DiskIndex> disk_index = GetServers().FindDisk(location.disk_id());
    RACKFS_CHECK(disk_index);
    FillLocation(*disk_index, location);
    grant.add_boot_ids(is_open ? GetServers().GetServerOfDisk(*disk_index).boot_id : 0);
  }
  chunk.set_capacity(settings_.chunk_bytes);
  chunk.set_cluster_disk_count(GetServers().GetDiskCount());

  grant.set_open_log_index(cluster.AddEpochToIndex(cluster.GetLogIndex()));
  grant.set_chunk_id(chunk.chunk_id());
  grant.set_operation(proto::ChunkGrant::OPERATION_WRITE);
  grant.set_length(chunk.capacity());
  *grant.mutable_replicas() = chunk.replicas();
  chunk.set_write_token(SignGrant(std::move(grant)));
}

absl::Status ChunkLocator::CheckCanSignTokens() const {
  if (liveness_.HasClusterTime()) return absl::OkStatus();
  return absl::UnavailableError("the clocks of a majority of the masters are not known yet");
}

void ChunkLocator::LocateExtents(const proto::LookupExtents& request,
                                 proto::QueryResponse& response) const {
  const StripeTable& stripes = state_.GetClusterState().GetStripes();
  const bool include_details = request.include_replica_details();
  const auto requested_ids = request.decoded_chunk_ids() | std::views::take(kMaxDecodedChunkCount);
  absl::flat_hash_map<const Stripe*, bool> impairments_by_stripe;
  auto& extents = *response.mutable_extents();
  for (int index = 0, examined_count = 0; index < extents.size(); ++index) {
    proto::LocatedExtent& extent = extents[index];
    const ChunkId chunk_id = extent.extent().chunk_id();
    const Stripe* decoded_stripe = nullptr;
    if (chunk_id != 0 && HasParity(stripes, chunk_id)) {
      const bool is_requested = std::ranges::count(requested_ids, chunk_id) > 0;
      extent.set_parity_state(proto::LocatedExtent::PARITY_STATE_UNEXAMINED);
      if (include_details) extent.set_stripe_id(FindDecodingStripe(stripes, chunk_id)->stripe_id);
      // The lost history may have deleted any member, so only decoding shows what the stripe holds.
      const bool is_examinable =
          !include_details || log_.GetRestoreState() != RestoreState::kFrozen;
      if (is_requested ||
          (is_examinable && ListResponsiveDisks(chunk_id, ReplicaState::kGood).empty())) {
        if (++examined_count > kMaxExaminedStripeCount) {
          extents.DeleteSubrange(index, extents.size() - index);
          response.set_has_more(true);
          return;
        }
        const Stripe* stripe = FindDecodingStripe(stripes, chunk_id);
        ExamineStripe(*stripe, include_details, extent);
        // The survivors of an undecodable cold stripe get a standard one.
        if (const Stripe* standard_stripe = stripes.FindCommittedStripe(chunk_id);
            standard_stripe != nullptr && standard_stripe != stripe) {
          proto::LocatedExtent alternative = extent;
          alternative.clear_has_damaged_members();
          ExamineStripe(*standard_stripe, include_details, alternative);
          if (alternative.parity_state() < extent.parity_state()) {
            stripe = standard_stripe;
            extent = std::move(alternative);
          }
        }
        // A report lists only replicas.
        if (is_requested || !include_details) decoded_stripe = stripe;
      } else if (include_details && is_examinable) {
        const Stripe& stripe = *FindDecodingStripe(stripes, chunk_id);
        const auto [entry, is_new] = impairments_by_stripe.try_emplace(&stripe);
        if (is_new) entry->second = IsImpaired(stripe);
        if (entry->second) ExamineStripe(stripe, include_details, extent);
      }
      extent.set_omits_decoders(decoded_stripe == nullptr);
    }
    LocateExtent(extent, include_details, decoded_stripe);
  }
}

void ChunkLocator::LocateStripe(const proto::LocateStripe& request,
                                proto::QueryResponse& response) const {
  const ChunkTable& chunks = state_.GetClusterState().GetChunks();
  const Stripe* stripe = state_.GetClusterState().GetStripes().FindStripe(request.stripe_id());
  if (stripe == nullptr || stripe->IsPending()) return;
  for (const ChunkId chunk_id : stripe->chunk_ids) {
    const ChunkRecord& record = *chunks.FindChunk(chunk_id);
    if (record.referenced_bytes > 0) continue;
    proto::LocatedExtent& member = *response.add_extents();
    member.mutable_extent()->set_chunk_id(chunk_id);
    member.mutable_extent()->set_length(record.length);
    LocateExtent(member, /*include_details=*/true);
  }
}

void ChunkLocator::MarkIntactFiles(proto::QueryResponse& response) const {
  // The lost history may have deleted any replica.
  if (log_.GetRestoreState() == RestoreState::kFrozen) return;
  const StripeTable& stripes = state_.GetClusterState().GetStripes();
  absl::flat_hash_map<const Stripe*, bool> results_by_stripe;
  size_t record_count = 0;
  const auto is_unimpaired = [&](const Stripe& stripe) {
    const auto [entry, is_new] = results_by_stripe.try_emplace(&stripe);
    if (is_new) {
      record_count += stripe.chunk_ids.size();
      entry->second = !IsImpaired(stripe);
    }
    return entry->second;
  };
  auto& entries = *response.mutable_entries();
  for (int index = 0; index < entries.size(); ++index) {
    if (record_count >= kMaxCheckedRecordCount) {
      entries.DeleteSubrange(index, entries.size() - index);
      response.set_has_more(true);
      return;
    }
    proto::FileInfo& file = entries[index];
    if (file.is_directory() || file.extent_count() > kMaxCheckedExtentCount) continue;
    bool is_intact = true;
    uint64_t bytes_without_parity = 0;
    const auto check_extent = [&](uint64_t /*file_offset*/, const proto::Extent& extent) {
      const ChunkId chunk_id = extent.chunk_id();
      ++record_count;
      if (chunk_id == 0) return true;
      const bool has_parity = HasParity(stripes, chunk_id);
      if (!has_parity) bytes_without_parity += extent.length();
      is_intact = HasIntactReplicas(chunk_id) &&
                  (!has_parity || is_unimpaired(*FindDecodingStripe(stripes, chunk_id)));
      return is_intact;
    };
    if (!state_.VisitExtents(file.file_id(), 0, check_extent) || !is_intact) continue;
    file.set_is_intact(true);
    file.set_bytes_without_parity(bytes_without_parity);
  }
}

bool ChunkLocator::IsPresent(Replica replica) const {
  const DiskRecord& disk = GetServers().GetDisk(replica.disk_index);
  return DescribeReplica(replica) == kGoodState &&
         !liveness_.IsDiskUnhealthy(disk.server_index, disk.disk_id);
}

bool ChunkLocator::HasIntactReplicas(ChunkId chunk_id) const {
  const ChunkCopies copies = GetChunkCopies(state_.GetClusterState().GetChunks(), chunk_id);
  CopySpread spread;
  for (const Replica replica : copies.replicas) {
    const ServerRecord& server = GetServers().GetServerOfDisk(replica.disk_index);
    if (server.is_dead) continue;
    if (!IsPresent(replica)) return false;
    spread.AddCopy({server.rack_index});
  }
  return copies.policy.IsSatisfied(spread);
}

bool ChunkLocator::IsImpaired(const Stripe& stripe) const {
  const ChunkTable& chunks = state_.GetClusterState().GetChunks();
  for (const ChunkId chunk_id : stripe.chunk_ids) chunks.PrefetchRecord(GetChunkSlot(chunk_id));
  return std::ranges::count_if(stripe.chunk_ids, [&](ChunkId chunk_id) {
           return std::ranges::none_of(chunks.GetReplicas(chunk_id),
                                       [this](Replica replica) { return IsPresent(replica); });
         }) > (stripe.IsCold() ? 0 : stripe.parity_count);
}

void ChunkLocator::ExamineStripe(const Stripe& stripe, bool include_details,
                                 proto::LocatedExtent& extent) const {
  // Both include the chunk of `extent`.
  int absent_count = 1;
  int lost_count = 1;
  int damaged_count = 0;
  for (const ChunkId member_id : stripe.chunk_ids) {
    if (member_id == extent.extent().chunk_id() ||
        !ListResponsiveDisks(member_id, ReplicaState::kGood).empty()) {
      continue;
    }
    ++absent_count;
    if (!ListResponsiveDisks(member_id, ReplicaState::kDamaged).empty()) ++damaged_count;
    const bool may_return = std::ranges::any_of(
        state_.GetClusterState().GetChunks().GetReplicas(member_id), [&](const Replica& replica) {
          return replica.state == ReplicaState::kGood &&
                 !GetServers().GetDisk(replica.disk_index).is_failed;
        });
    if (!may_return) ++lost_count;
  }
  if (absent_count < stripe.parity_count) {
    extent.set_parity_state(proto::LocatedExtent::PARITY_STATE_DECODABLE);
  } else if (absent_count == stripe.parity_count) {
    extent.set_parity_state(proto::LocatedExtent::PARITY_STATE_REBUILDABLE);
  } else {
    extent.set_parity_state(lost_count <= stripe.parity_count
                                ? proto::LocatedExtent::PARITY_STATE_UNAVAILABLE
                                : proto::LocatedExtent::PARITY_STATE_INSUFFICIENT);
    extent.set_has_damaged_members(include_details &&
                                   absent_count - damaged_count <= stripe.parity_count);
  }
}

void ChunkLocator::LocateExtent(proto::LocatedExtent& extent, bool include_details,
                                const Stripe* stripe) const {
  const ChunkId chunk_id = extent.extent().chunk_id();
  if (chunk_id == 0) return;
  proto::ChunkGrant grant;
  for (const Replica replica : state_.GetClusterState().GetChunks().GetReplicas(chunk_id)) {
    proto::ReplicaLocation& location = *extent.add_replicas();
    FillLocation(replica.disk_index, location);
    const char* state = DescribeReplica(replica);
    const bool is_disk_unhealthy =
        state == kGoodState &&
        liveness_.IsDiskUnhealthy(GetServers().GetDisk(replica.disk_index).server_index,
                                  location.disk_id());
    location.set_is_suspect(state != kGoodState || is_disk_unhealthy);
    location.set_is_dead(!GetServers().IsDiskAvailable(replica.disk_index));
    if (!include_details) continue;
    location.set_server_name(GetServers().GetServerOfDisk(replica.disk_index).name);
    location.set_disk_path(GetServers().GetDisk(replica.disk_index).path);
    location.set_state(state);
    location.set_is_disk_unhealthy(is_disk_unhealthy);
    // The lost history may have deleted any replica. The client then asks the chunkserver.
    if (log_.GetRestoreState() == RestoreState::kFrozen) location.set_is_suspect(true);
  }

  grant.set_chunk_id(chunk_id);
  grant.set_operation(proto::ChunkGrant::OPERATION_READ);
  grant.set_offset(extent.extent().chunk_offset());
  grant.set_length(extent.extent().length());
  if (extent.extent().has_crc32c()) grant.set_range_crc32c(extent.extent().crc32c());
  const ChunkRecord& chunk = *state_.GetClusterState().GetChunks().FindChunk(chunk_id);
  extent.set_is_single_copy(chunk.is_single_copy);
  grant.mutable_committed_chunk()->set_length(chunk.length);
  grant.mutable_committed_chunk()->set_crc32c(chunk.crc32c);
  grant.set_trusts_legacy_replicas(settings_.control.trust_legacy_replicas);
  if (stripe != nullptr) AddDecoders(*stripe, extent, grant);
  extent.set_read_token(SignGrant(std::move(grant)));
}

DiskList ChunkLocator::ListResponsiveDisks(ChunkId chunk_id, ReplicaState state) const {
  DiskList disks;
  for (const Replica replica : state_.GetClusterState().GetChunks().GetReplicas(chunk_id)) {
    const DiskRecord& disk = GetServers().GetDisk(replica.disk_index);
    if (replica.state == state && GetServers().IsDiskAvailable(replica.disk_index) &&
        !IsServerSilent(disk.server_index) &&
        !liveness_.IsDiskUnhealthy(disk.server_index, disk.disk_id)) {
      disks.push_back(DiskIndex{replica.disk_index});
    }
  }
  return disks;
}

void ChunkLocator::AddDecoders(const Stripe& stripe, proto::LocatedExtent& extent,
                               proto::ChunkGrant& grant) const {
  proto::DecodingGrant decoding;
  proto::StripeLayout& layout = *decoding.mutable_stripe();
  layout = BuildStripeLayout(state_.GetClusterState(), stripe, [this](ChunkId member_id) {
    DiskList disks = ListResponsiveDisks(member_id, ReplicaState::kGood);
    for (const DiskIndex disk : ListResponsiveDisks(member_id, ReplicaState::kDamaged))
      disks.push_back(disk);
    return disks;
  });
  if (!CanDecodeMember(layout, grant.chunk_id())) return;
  // The readers of different chunks of the stripe use different decoders.
  const int first_index = static_cast<int>(GetChunkSlot(grant.chunk_id()) % layout.members_size());
  for (int index = 0; index < layout.members_size(); ++index) {
    auto& member = *layout.mutable_members((first_index + index) % layout.members_size());
    // The CRC of a short chunk reveals its bytes, which may belong to another team.
    if (member.chunk().chunk_id() != grant.chunk_id()) member.mutable_chunk()->clear_crc32c();
    for (const proto::ReplicaLocation& source : member.sources()) {
      if (decoding.decoder_disk_ids_size() == kMaxDecoderCount ||
          std::ranges::count(extent.replicas(), source.disk_id(),
                             &proto::ReplicaLocation::disk_id) > 0) {
        continue;
      }
      decoding.add_decoder_disk_ids(source.disk_id());
      proto::ReplicaLocation& decoder = *extent.add_replicas();
      decoder = source;
      decoder.set_is_suspect(true);
    }
  }
  extent.set_decoder_count(decoding.decoder_disk_ids_size());
  grant.set_decoding_grant(decoding.SerializeAsString());
}

int64_t ChunkLocator::GetVerificationTimeMs(FileId file_id) const {
  // A frozen cluster compares no inventory, so the replicas in its state may be gone.
  if (!state_.GetClusterState().CheckNotFrozen().ok()) return 0;
  int64_t time_ms = liveness_.GetClusterTimeMs();
  size_t extent_count = 0;
  state_.VisitExtents(file_id, 0, [&](uint64_t /*file_offset*/, const proto::Extent& extent) {
    if (++extent_count > kMaxVerifiedExtentCount) return false;
    if (extent.chunk_id() == 0) return true;
    bool has_good_replica = false;
    for (const Replica replica :
         state_.GetClusterState().GetChunks().GetReplicas(extent.chunk_id())) {
      // A replica on an unavailable disk is replaced, not scrubbed.
      if (!GetServers().IsDiskAvailable(replica.disk_index)) continue;
      has_good_replica |= replica.state == ReplicaState::kGood;
      const ScrubProgress& scrub = GetServers().GetDisk(replica.disk_index).scrub;
      time_ms = std::min(time_ms, extent.chunk_id() <= scrub.cursor_chunk_id
                                      ? scrub.pass_start_unix_ms
                                      : scrub.previous_pass_start_unix_ms);
      for (const auto& unverified : scrub.history.unverified_replicas()) {
        if (unverified.chunk_id() != extent.chunk_id()) continue;
        time_ms = std::min(time_ms, unverified.verification_unix_ms());
      }
    }
    if (!has_good_replica) time_ms = 0;
    return true;
  });
  if (extent_count <= kMaxVerifiedExtentCount) return time_ms;
  // The remaining extents can be on any disk.
  for (DiskIndex disk = 0; disk < GetServers().GetDiskCount(); ++disk) {
    if (!GetServers().IsDiskAvailable(disk)) continue;
    const ScrubProgress& scrub = GetServers().GetDisk(disk).scrub;
    time_ms = std::min(time_ms, scrub.previous_pass_start_unix_ms);
    for (const auto& unverified : scrub.history.unverified_replicas()) {
      time_ms = std::min(time_ms, unverified.verification_unix_ms());
    }
  }
  return time_ms;
}

void ChunkLocator::AddCapacity(proto::QueryResponse& response) {
  if (runtime_.GetTime() >= file_space_expiry_) {
    file_space_expiry_ = runtime_.GetTime() + kCapacityCacheLifetime;
    file_space_ = ComputeFileSpace();
  }
  response.set_capacity_bytes(file_space_.capacity_bytes);
  response.set_available_bytes(file_space_.available_bytes);
}

DiskSpace ChunkLocator::ComputeFileSpace() const {
  std::vector<uint64_t> capacities(GetServers().GetRackCount());
  std::vector<uint64_t> available_sizes(GetServers().GetRackCount());
  for (ServerIndex index = 0; index < GetServers().GetServerCount(); ++index) {
    const std::shared_ptr<const proto::Heartbeat> heartbeat = liveness_.GetHeartbeat(index);
    if (heartbeat == nullptr || IsServerSilent(index)) continue;
    const RackIndex rack = GetServers().GetServer(index).rack_index;
    for (const proto::DiskHealth& health : heartbeat->disks()) {
      const std::optional<DiskIndex> disk = GetServers().FindDisk(health.disk_id());
      if (!disk || GetServers().GetDisk(*disk).is_draining) continue;
      capacities[rack] += health.capacity_bytes();
      if (health.accepts_writes()) available_sizes[rack] += health.available_bytes();
    }
  }
  return {.capacity_bytes = ComputeFileCapacity(GetServers(), capacities),
          .available_bytes = ComputeFileCapacity(GetServers(), available_sizes)};
}

void ChunkLocator::FillLocation(DiskIndex disk_index, proto::ReplicaLocation& location) const {
  const ServerRecord& server = GetServers().GetServerOfDisk(disk_index);
  location.set_disk_id(GetServers().GetDisk(disk_index).disk_id);
  location.set_address(server.address);
  location.set_rack(server.rack);
}

const char* ChunkLocator::DescribeReplica(Replica replica) const {
  const DiskRecord& disk = GetServers().GetDisk(replica.disk_index);
  if (GetServers().GetServer(disk.server_index).is_dead) return "dead";
  if (disk.is_failed) return "disk_failed";
  if (replica.state == ReplicaState::kMissing) return "missing";
  if (replica.state == ReplicaState::kDamaged) return "damaged";
  // A disk that has restarted may be an old one until its inventory has been compared.
  // A frozen cluster compares none, and leaves the check of each replica to the client.
  const bool is_unconfirmed =
      !disk.is_reconciled && log_.GetRestoreState() != RestoreState::kFrozen;
  const bool is_unreachable =
      IsServerSilent(disk.server_index) || liveness_.IsUnresponsive(disk.server_index);
  return is_unconfirmed || is_unreachable ? "suspect" : kGoodState.data();
}

bool ChunkLocator::IsServerSilent(ServerIndex server_index) const {
  return liveness_.GetMajoritySilence(server_index) >= kReadAvoidanceSilence;
}

std::string ChunkLocator::SignGrant(proto::ChunkGrant grant) const {
  grant.set_format_version(kChunkTokenFormatVersion);
  const ClusterTime expiry = liveness_.GetClusterTime() + ToMilliseconds(settings_.token_lifetime);
  grant.set_expiry_unix_ms(expiry.earliest_ms);
  grant.set_latest_expiry_unix_ms(expiry.latest_ms);
  return keys_.Sign(SignaturePurpose::kChunkToken, grant.SerializeAsString());
}

}  // namespace rackfs
