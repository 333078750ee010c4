#include "common/status.h"

#include <absl/strings/cord.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

namespace rackfs {
namespace {

constexpr const char* kLeaderHintKey = "rackfs/leader";

const char* GetPayloadKey(ErrorDetail detail) {
  switch (detail) {
    case ErrorDetail::kReason:
      return "rackfs/reason";
    case ErrorDetail::kRetryDelayNs:
      return "rackfs/retry_delay_ns";
    case ErrorDetail::kChunkId:
      return "rackfs/chunk_id";
    case ErrorDetail::kDiskId:
      return "rackfs/disk_id";
    case ErrorDetail::kErrno:
      return "rackfs/errno";
    case ErrorDetail::kProgressCount:
      return "rackfs/progress_count";
    case ErrorDetail::kNamespaceVersion:
      return "rackfs/namespace_version";
    case ErrorDetail::kMaxSourceCount:
      return "rackfs/max_source_count";
  }
  return "";
}

}  // namespace

absl::Status AddContext(const absl::Status& status, std::string_view context) {
  if (status.ok()) return status;
  absl::Status result(status.code(), absl::StrFormat("%s: %s", context, status.message()));
  status.ForEachPayload(
      [&](absl::string_view key, const absl::Cord& value) { result.SetPayload(key, value); });
  return result;
}

absl::Status MakeOverloadedError(const std::string& message, std::chrono::nanoseconds retry_delay) {
  return WithRetryDelay(WithReason(absl::UnavailableError(message), ErrorReason::kOverloaded),
                        retry_delay);
}

absl::Status WithDetail(absl::Status status, ErrorDetail detail, uint64_t value) {
  status.SetPayload(GetPayloadKey(detail), absl::Cord(absl::StrCat(value)));
  return status;
}

std::optional<uint64_t> GetDetail(const absl::Status& status, ErrorDetail detail) {
  const auto payload = status.GetPayload(GetPayloadKey(detail));
  uint64_t value = 0;
  if (!payload || !absl::SimpleAtoi(std::string(*payload), &value)) return std::nullopt;
  return value;
}

absl::Status WithLeaderHint(absl::Status status, const std::string& address) {
  status.SetPayload(kLeaderHintKey, absl::Cord(address));
  return status;
}

std::optional<std::string> GetLeaderHint(const absl::Status& status) {
  const auto payload = status.GetPayload(kLeaderHintKey);
  if (!payload) return std::nullopt;
  return std::string(*payload);
}

absl::Status WithReason(absl::Status status, ErrorReason reason) {
  return WithDetail(std::move(status), ErrorDetail::kReason, static_cast<uint64_t>(reason));
}

ErrorReason GetReason(const absl::Status& status) {
  return static_cast<ErrorReason>(GetDetail(status, ErrorDetail::kReason).value_or(0));
}

absl::Status WithRetryDelay(absl::Status status, std::chrono::nanoseconds delay) {
  return WithDetail(std::move(status), ErrorDetail::kRetryDelayNs, delay.count());
}

std::optional<std::chrono::nanoseconds> GetRetryDelay(const absl::Status& status) {
  const std::optional<uint64_t> delay_ns = GetDetail(status, ErrorDetail::kRetryDelayNs);
  if (!delay_ns) return std::nullopt;
  return std::chrono::nanoseconds(*delay_ns);
}

bool IsRetryable(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

}  // namespace rackfs

#if __has_feature(thread_sanitizer)
// Replaces the equivalent definition in Abseil's library, which is not instrumented.
// ThreadSanitizer would miss the decrement that orders one thread's last use of a shared
// absl::Status before its deletion by another thread.
void absl::Status::UnrefNonInlined(uintptr_t rep) {
  status_internal::StatusRep* const shared_state = RepToPointer(rep);
  if (shared_state->ref.fetch_sub(1, std::memory_order_acq_rel) == 1) delete shared_state;
}
#endif
