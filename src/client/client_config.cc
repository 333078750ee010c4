#include "rackfs/client_config.h"

#include "common/config_file.h"
#include "common/status.h"

namespace rackfs {

absl::StatusOr<ClientConfig> LoadClientConfig(const std::string& path) {
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::Load(path));
  ClientConfig config{.masters = file.GetStrings("masters"),
                      .access_key = file.GetString("access_key"),
                      .secret_key = file.GetString("secret_key"),
                      .encryption = file.GetFlag("encryption", true),
                      .rack = file.GetString("rack", "")};
  RETURN_IF_ERROR(file.Validate());
  return config;
}

}  // namespace rackfs
