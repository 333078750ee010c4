#include "common/error_proto.h"

#include <map>
#include <string>

#include <absl/strings/cord.h>

namespace rackfs {

proto::Error EncodeError(const absl::Status& status) {
  proto::Error error;
  error.set_code(static_cast<int>(status.code()));
  error.set_message(std::string(status.message()));
  // ForEachPayload() randomizes its order.
  std::map<std::string, std::string> details;
  status.ForEachPayload([&](absl::string_view key, const absl::Cord& value) {
    details.emplace(std::string(key), std::string(value));
  });
  for (const auto& [key, value] : details) {
    proto::Error::Detail& detail = *error.add_details();
    detail.set_key(key);
    detail.set_value(value);
  }
  return error;
}

absl::Status DecodeError(const proto::Error& error) {
  absl::Status status(static_cast<absl::StatusCode>(error.code()), error.message());
  for (const proto::Error::Detail& detail : error.details()) {
    status.SetPayload(detail.key(), absl::Cord(detail.value()));
  }
  return status;
}

}  // namespace rackfs
