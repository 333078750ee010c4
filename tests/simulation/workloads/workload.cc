#include "simulation/workloads/workload.h"

#include <spdlog/spdlog.h>

#include "common/status.h"

namespace rackfs {

WorkloadContext::WorkloadContext(EventQueue& events, const FaultRecord& faults,
                                 uint64_t max_data_bytes, std::function<void()> on_acknowledgement)
    : events_(events),
      faults_(faults),
      pool_(events.GetRandom()),
      max_data_bytes_(max_data_bytes),
      on_acknowledgement_(std::move(on_acknowledgement)) {}

bool WorkloadContext::IsExpectedRefusal(const absl::Status& status) const {
  return IsRetryable(status) ||
         (GetReason(status) == ErrorReason::kNoSpace && faults_.has_filled_chunkserver_disk);
}

Outcome WorkloadContext::RecordMutation(const absl::Status& status,
                                        const std::string& description) {
  spdlog::debug("{} -> {}", description, status.ToString());
  if (status.ok()) {
    ++counts_.acknowledged;
    on_acknowledgement_();
    return Outcome::kApplied;
  }
  const bool is_unknown = GetReason(status) == ErrorReason::kOutcomeUnknown;
  if (!are_failures_allowed_ || !(is_unknown || IsExpectedRefusal(status))) {
    ReportViolation(AddContext(status, "unexpected mutation error: " + description));
  }
  ++(is_unknown ? counts_.outcome_unknown : counts_.refused);
  return is_unknown ? Outcome::kUnknown : Outcome::kNoEffect;
}

void WorkloadContext::RecordRead(const absl::Status& status, const std::string& description) {
  spdlog::debug("{} -> {}", description, status.ToString());
  ++(status.ok() ? counts_.successful_reads : counts_.failed_reads);
  if (!status.ok() && !(are_failures_allowed_ && IsRetryable(status))) {
    ReportViolation(AddContext(status, "unexpected read error: " + description));
  }
}

void WorkloadContext::ReportViolation(const absl::Status& status) {
  if (status.ok() || !violation_.ok()) return;
  spdlog::error("violation: {}", status.ToString());
  violation_ = status;
}

}  // namespace rackfs
