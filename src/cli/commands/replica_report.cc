#include "cli/commands/replica_report.h"

#include <absl/strings/str_format.h>
#include <nlohmann/json.hpp>

namespace rackfs {

Json ConvertReplicaToJson(const ReplicaInfo& replica) {
  return {{"server", replica.server_name},  {"rack", replica.rack},
          {"address", replica.address},     {"disk_id", FormatIdentifier(replica.disk_id)},
          {"disk_path", replica.disk_path}, {"state", replica.state}};
}

std::string FormatReplicaLocation(const ReplicaInfo& replica) {
  return absl::StrFormat("%s %s:%s", replica.rack, replica.server_name, replica.disk_path);
}

std::string FormatByteRange(uint64_t offset, uint64_t length) {
  if (length == 0) return absl::StrFormat("offset %d", offset);
  return absl::StrFormat("bytes %d-%d", offset, offset + length - 1);
}

}  // namespace rackfs
