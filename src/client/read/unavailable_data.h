#pragma once

#include <string>

#include <absl/status/status.h>
#include <absl/strings/cord.h>

// Distinguishes the Unavailable of a file whose servers are dead from that of a cluster.
namespace rackfs {

inline constexpr const char* kUnavailableDataPayloadKey = "rackfs.unavailable_data";

inline absl::Status MakeUnavailableDataError(const std::string& message) {
  absl::Status status = absl::UnavailableError(message);
  status.SetPayload(kUnavailableDataPayloadKey, absl::Cord());
  return status;
}

inline bool IsUnavailableData(const absl::Status& status) {
  return status.GetPayload(kUnavailableDataPayloadKey).has_value();
}

}  // namespace rackfs
