#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include <absl/status/status.h>

#include "cli/command.h"
#include "rackfs/client.h"

namespace rackfs {

using ClientConfigLoader = absl::StatusOr<ClientConfig> (*)(const std::string& path);

// Adds --config and --timeout to `command`, whose action is to load the client configuration and
// call `action` with it, or with a client created from it.
void SetClientConfigAction(Command& command, std::function<absl::Status(ClientConfig)> action,
                           ClientConfigLoader load_config = LoadClientConfig);
void SetClientAction(Command& command, std::function<absl::Status(Client&)> action,
                     ClientConfigLoader load_config = LoadClientConfig);

const std::optional<uint64_t>& AddBandwidthLimitOption(Command& command);
absl::Status SetBandwidthLimit(std::optional<uint64_t> rate, ClientConfig& config);

// Like SetClientAction(), with --bwlimit. `action` also receives that limit, or zero without one.
void SetTransferAction(Command& command,
                       std::function<absl::Status(Client&, uint64_t max_bytes_per_second)> action);

// Returns the TOML text from which LoadClientConfig() reads `config`, except for its rack.
std::string FormatClientConfig(const ClientConfig& config);

}  // namespace rackfs
