#include "rackfs/client_config.h"

#include <absl/strings/numbers.h>

#include "common/config_file.h"
#include "common/status.h"
#include "common/units.h"

namespace rackfs {

absl::StatusOr<ClientConfig> LoadClientConfig(const std::string& path) {
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::Load(path));
  ClientConfig config{.masters = file.GetStrings("masters"),
                      .access_key = file.GetString("access_key"),
                      .secret_key = file.GetString("secret_key"),
                      .encryption = file.GetFlag("encryption", true),
                      .rack = file.GetString("rack", "")};
  for (const std::string& address : config.masters) {
    const size_t separator = address.rfind(':');
    uint32_t port = 0;
    if (separator == 0 || separator == std::string::npos ||
        !absl::SimpleAtoi(address.substr(separator + 1), &port) || port > UINT16_MAX) {
      file.RejectValue("masters", "expected HOST:PORT for each master");
    }
  }
  const absl::StatusOr<uint64_t> memory_bytes =
      ParseSize(file.GetString("memory", FormatSize(config.memory_bytes)));
  if (memory_bytes.ok()) {
    config.memory_bytes = *memory_bytes;
  } else {
    file.RejectValue("memory", std::string(memory_bytes.status().message()));
  }
  RETURN_IF_ERROR(file.Validate());
  return config;
}

}  // namespace rackfs
