#include "chunkserver/service/write_credits.h"

#include <algorithm>
#include <bit>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

// With fewer concurrent bursts, the links and disks of a chain would wait for each other.
constexpr uint64_t kMinBurstCount = 8;

// Bounds the number of granted credits.
constexpr uint64_t kMinChargedBytes = 256 * kKiB;

constexpr Duration kMinLifetime = 1s;

// With less work than this, streams collide on some of several disks while others are idle, and
// further chains even that out. See journal/dense-servers.md.
constexpr Duration kMinCongestedTime = 750ms;

uint64_t GetChargedBytes(const WriteCredits::Credit& credit) {
  return std::max(credit.burst.length + credit.frame_bytes, kMinChargedBytes);
}

}  // namespace

WriteCredits::WriteCredits(Runtime& runtime, const WriteCreditOptions& options)
    : runtime_(runtime),
      options_(options),
      capacity_bytes_(
          std::min(options.memory_bytes,
                   std::max(kMinBurstCount * kMiB,
                            options.bandwidth * ToMilliseconds(options.max_granted_time) / 1000))),
      burst_bytes_(std::clamp(
          std::min(std::bit_ceil(options.bandwidth * ToMilliseconds(options.burst_time) / 1000),
                   std::bit_floor(capacity_bytes_ / kMinBurstCount)),
          kMiB, kWriteBurstBytes)) {}

absl::StatusOr<std::shared_ptr<WriteCredits::Credit>> WriteCredits::RequestCredit(
    Burst burst, bool is_continuation) {
  const size_t team_count = std::ranges::count(
      waiting_, burst.team_id, [](const auto& credit) { return credit->burst.team_id; });
  // In round-robin order, each team precedes the request with at most this many of its own.
  absl::flat_hash_map<TeamId, size_t> counts;
  uint64_t preceding_bytes = 0;
  for (const std::shared_ptr<Credit>& credit : waiting_) {
    if (counts[credit->burst.team_id]++ <= team_count) preceding_bytes += credit->burst.length;
  }
  // These streams are served too before the second credit of a new one.
  for (const std::shared_ptr<const Credit>& credit : provisional_) {
    if (credit->burst.team_id == burst.team_id) preceding_bytes += credit->max_frame_bytes;
  }
  if (team_count + waiting_.size() >= options_.max_waiting_count ||
      (!is_continuation && GetTransferTime(preceding_bytes) > options_.max_queue_time)) {
    return MakeOverloadedError(
        absl::StrFormat("too many write streams: waiting_count=%d team_waiting_count=%d",
                        waiting_.size(), team_count),
        GetTransferTime(capacity_bytes_));
  }
  burst.length = std::min(burst.length, burst_bytes_);
  auto credit = std::make_shared<Credit>(burst, runtime_);
  waiting_.push_back(credit);
  GrantCredits();
  return credit;
}

Task<absl::Status> WriteCredits::WaitForGrant(Credit& credit, TimePoint deadline) {
  while (credit.is_waiting) {
    if (runtime_.GetTime() >= deadline) {
      co_return absl::DeadlineExceededError("the write credit was not granted in time");
    }
    co_await credit.grant.Wait(std::min(deadline, runtime_.GetTime() + options_.burst_time));
    if (ExpireCredits()) GrantCredits();
  }
  co_return absl::OkStatus();
}

void WriteCredits::MarkProvisional(Credit& credit) {
  credit.expiry = runtime_.GetTime() + options_.burst_time;
  provisional_.push_back(credit.shared_from_this());
}

void WriteCredits::RenewCredit(const std::shared_ptr<Credit>& credit, uint64_t length) {
  std::erase(provisional_, credit);
  StartLifetime(*credit);
  if (std::exchange(credit->burst.length, length) == 0) {
    credit->is_waiting = credit->is_renewal = true;
    waiting_.push_back(credit);
  }
  GrantCredits();
}

void WriteCredits::CancelCredit(const std::shared_ptr<Credit>& credit) {
  credit->burst.length = 0;
  std::erase(provisional_, credit);
  std::erase(waiting_, credit);
  GrantCredits();
}

std::shared_ptr<void> WriteCredits::ChargeFrame(ChunkId chunk_id, uint64_t offset,
                                                uint64_t length) {
  for (const std::shared_ptr<Credit>& credit : granted_) {
    Burst& burst = credit->burst;
    if (burst.chunk_id != chunk_id || offset < burst.offset || offset >= burst.GetEnd()) continue;
    burst.length = burst.GetEnd() - std::min(burst.GetEnd(), offset + length);
    burst.offset = offset + length;
    if (length > credit->max_frame_bytes) break;
    credit->frame_bytes += length;
    return {credit.get(), [this, credit, length](void* /*unused*/) {
              credit->frame_bytes -= length;
              if (!waiting_.empty()) GrantCredits();
            }};
  }
  return nullptr;
}

bool WriteCredits::IsCongested(ChunkId chunk_id) const {
  uint64_t byte_count = 0;
  for (const auto* credits : {&granted_, &waiting_}) {
    for (const std::shared_ptr<Credit>& credit : *credits) {
      if (credit->burst.chunk_id != chunk_id) byte_count += GetChargedBytes(*credit);
    }
  }
  if (byte_count < capacity_bytes_ / 2) return false;
  return !options_.has_several_disks || byte_count >= capacity_bytes_ * 3 / 2 ||
         GetTransferTime(byte_count) >= kMinCongestedTime;
}

Duration WriteCredits::GetTransferTime(uint64_t byte_count) const {
  return FromSeconds(static_cast<double>(byte_count) / static_cast<double>(options_.bandwidth));
}

// A burst shares the links of its chain with all other granted ones.
void WriteCredits::StartLifetime(Credit& credit) const {
  credit.expiry = runtime_.GetTime() + std::max(kMinLifetime, 2 * GetTransferTime(capacity_bytes_));
}

bool WriteCredits::ExpireCredits() {
  bool has_freed_space = false;
  for (const std::shared_ptr<Credit>& credit : granted_) {
    if (credit->expiry <= runtime_.GetTime())
      has_freed_space |= std::exchange(credit->burst.length, 0) > 0;
  }
  std::erase_if(granted_,
                [](const auto& credit) { return credit->burst.length + credit->frame_bytes == 0; });
  return has_freed_space;
}

std::shared_ptr<WriteCredits::Credit> WriteCredits::ChooseRequest() const {
  if (waiting_.empty()) return nullptr;
  absl::flat_hash_map<TeamId, uint64_t> team_bytes;
  absl::flat_hash_map<DiskId, uint64_t> disk_bytes;
  uint64_t free_bytes = capacity_bytes_;
  for (const std::shared_ptr<Credit>& credit : granted_) {
    team_bytes[credit->burst.team_id] += GetChargedBytes(*credit);
    disk_bytes[credit->burst.disk_id] += GetChargedBytes(*credit);
    free_bytes -= std::min(free_bytes, GetChargedBytes(*credit));
  }
  const auto get_rank = [&](const Credit& credit) {
    return std::pair(team_bytes[credit.burst.team_id], !credit.is_renewal);
  };
  std::shared_ptr<Credit> next;
  for (const std::shared_ptr<Credit>& credit : waiting_) {
    // One of several disks gets half of the space that the others leave, in case it is slow.
    if (options_.has_several_disks && disk_bytes[credit->burst.disk_id] >= free_bytes) continue;
    if (!next || get_rank(*credit) < get_rank(*next)) next = credit;
  }
  return next && (next->burst.length <= free_bytes || granted_.empty()) ? next : nullptr;
}

void WriteCredits::GrantCredits() {
  ExpireCredits();
  while (const std::shared_ptr<Credit> credit = ChooseRequest()) {
    std::erase(waiting_, credit);
    // A stable sort moves the other requests of the team to the back.
    waiting_.sort([team_id = credit->burst.team_id](const auto& left, const auto& right) {
      return left->burst.team_id != team_id && right->burst.team_id == team_id;
    });
    credit->is_waiting = false;
    credit->max_frame_bytes = credit->burst.length;
    credit->grant.NotifyOne();
    StartLifetime(*credit);
    granted_.push_back(credit);
  }
}

}  // namespace rackfs
