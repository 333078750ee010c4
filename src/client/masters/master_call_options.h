#pragma once

#include <cstdint>
#include <optional>

#include "common/clock.h"

namespace rackfs {

struct MasterCallOptions {
  // The request has an effect that must not be reported as absent: once an attempt may have
  // reached a master, any error becomes ErrorReason::kOutcomeUnknown.
  bool has_effect = false;
  // The request continues work that has already been admitted, so an overload refusal causes
  // backoff even when the retry budget is empty.
  bool is_continuation = false;
  // Defaults to the timeout of the client.
  std::optional<TimePoint> deadline;
  // For a mutation that relies on earlier queries: it fails with Unavailable unless
  // MasterClient::GetRollbackCount() still has this value.
  std::optional<uint64_t> rollback_count;
};

}  // namespace rackfs
