#include "chunkserver/disk/write_credits.h"

#include <algorithm>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

// A stream without a frame, or a request without a repetition, is removed after this time.
constexpr Duration kIdleTimeout = 1s;

// A credit expires after this multiple of the capacity's transfer time. The queue therefore
// advances at a third of the bandwidth even if the disk or the holders of credits stall.
constexpr int kLifetimeFactor = 3;

constexpr Duration kSuspensionTimeout = 30s;
constexpr size_t kMaxCreditCount = 1024;

// Small bursts are rounded up, which bounds the number of granted credits.
uint64_t GetChargedBytes(const WriteCredits::Burst& burst) { return std::max(burst.length, kMiB); }

}  // namespace

Task<absl::StatusOr<bool>> WriteCredits::AcquireCredit(Burst burst, TimePoint deadline) {
  const auto held = std::ranges::find(granted_, burst, &Credit::burst);
  const bool is_held = held != granted_.end();
  if (is_held && !held->is_suspended) co_return true;
  // A chunk has one waiting request, and keeps only the credit of the preceding burst.
  std::erase_if(granted_, [&](const Credit& credit) {
    return credit.burst.chunk_id == burst.chunk_id &&
           (credit.burst.GetEnd() > burst.offset ||
            credit.burst.GetEnd() + kWriteBurstBytes <= burst.offset);
  });
  std::erase_if(waiting_, [&](const Credit& credit) {
    return credit.burst.chunk_id == burst.chunk_id && credit.burst != burst;
  });
  auto credit = std::ranges::find(waiting_, burst, &Credit::burst);
  if (credit == waiting_.end()) {
    GrantCredits();
    if (waiting_.size() + granted_.size() >= kMaxCreditCount) {
      co_return MakeOverloadedError(
          absl::StrFormat("too many credit requests: max_count=%d", kMaxCreditCount), kIdleTimeout);
    }
    credit = waiting_.insert(is_held ? waiting_.begin() : waiting_.end(),
                             {burst, deadline, Promise<bool>(runtime_)});
  }
  credit->expiry = deadline + kIdleTimeout;
  const Promise<bool> grant = credit->grant;
  GrantCredits();
  co_return (co_await grant.TakeValue(deadline)).has_value();
}

void WriteCredits::SuspendCredit(const Burst& burst) {
  const auto credit = std::ranges::find(granted_, burst, &Credit::burst);
  if (credit == granted_.end()) return;
  credit->is_suspended = true;
  credit->expiry = runtime_.GetTime() + kSuspensionTimeout;
  GrantCredits();
}

void WriteCredits::RecordDurableFrame(ChunkId chunk_id, uint64_t end_offset, bool is_stream) {
  if (is_stream) {
    stream_expiries_[chunk_id] = runtime_.GetTime() + kIdleTimeout;
  } else {
    stream_expiries_.erase(chunk_id);
  }
  std::erase_if(granted_, [&](const Credit& credit) {
    return credit.burst.chunk_id == chunk_id && credit.burst.GetEnd() <= end_offset;
  });
  GrantCredits();
}

bool WriteCredits::IsContended() const {
  // The window of a stream is two bursts.
  return !waiting_.empty() ||
         (stream_expiries_.size() > 1 &&
          2 * std::max(granted_bytes_, stream_expiries_.size() * kWriteBurstBytes) >
              capacity_bytes_);
}

Duration WriteCredits::GetTransferTime(uint64_t byte_count) const {
  return FromSeconds(static_cast<double>(byte_count) / static_cast<double>(bandwidth_));
}

void WriteCredits::GrantCredits() {
  const TimePoint now = runtime_.GetTime();
  const auto is_expired = [now](const Credit& credit) { return credit.expiry <= now; };
  std::erase_if(granted_, is_expired);
  std::erase_if(waiting_, is_expired);
  absl::erase_if(stream_expiries_, [now](const auto& entry) { return entry.second <= now; });
  granted_bytes_ = 0;
  absl::flat_hash_map<TeamId, uint64_t> team_bytes;
  for (const Credit& credit : granted_) {
    if (credit.is_suspended) continue;
    team_bytes[credit.burst.team_id] += GetChargedBytes(credit.burst);
    granted_bytes_ += GetChargedBytes(credit.burst);
  }
  while (!waiting_.empty()) {
    const auto next = std::ranges::min_element(
        waiting_, {}, [&](const Credit& candidate) { return team_bytes[candidate.burst.team_id]; });
    const uint64_t byte_count = GetChargedBytes(next->burst);
    if (granted_bytes_ > 0 && granted_bytes_ + byte_count > capacity_bytes_) break;
    granted_bytes_ += byte_count;
    team_bytes[next->burst.team_id] += byte_count;
    next->expiry = now + std::max(kIdleTimeout, kLifetimeFactor * GetTransferTime(capacity_bytes_));
    next->grant.SetValue(true);
    granted_.push_back(std::move(*next));
    waiting_.erase(next);
  }
}

}  // namespace rackfs
