#include "cli/client_command.h"

#include <cstdlib>

#include "cli/exit_status.h"
#include "common/config_file.h"
#include "common/status.h"

namespace rackfs {
namespace {

absl::StatusOr<ClientConfig> LoadSelectedConfig(const std::string& option_path,
                                                ClientConfigLoader load_config) {
  if (!option_path.empty()) return load_config(option_path);
  const char* environment_path = std::getenv("RACKFS_CONFIG");
  if (environment_path != nullptr && *environment_path != '\0') {
    return load_config(environment_path);
  }
  return absl::InvalidArgumentError(
      "no cluster is selected; pass --config FILE or set RACKFS_CONFIG, for example to the "
      "DIR/client.toml that `rackfs cluster up DIR` writes");
}

}  // namespace

void SetClientConfigAction(Command& command, std::function<absl::Status(ClientConfig)> action,
                           ClientConfigLoader load_config) {
  const auto& path = command.AddConfigOption("Client configuration (default $RACKFS_CONFIG)");
  const auto& timeout = command.AddTimeoutOption();
  command.SetAction([&path, &timeout, load_config, action = std::move(action)]() -> absl::Status {
    ASSIGN_OR_RETURN(ClientConfig config, LoadSelectedConfig(path, load_config));
    config.timeout = timeout;
    return AddClusterHint(action(std::move(config)));
  });
}

void SetClientAction(Command& command, std::function<absl::Status(Client&)> action,
                     ClientConfigLoader load_config) {
  auto run_action = [action = std::move(action)](ClientConfig config) -> absl::Status {
    // A command is a closed loop, and a refusal would end it halfway.
    config.fails_fast_on_overload = false;
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(std::move(config)));
    return action(*client);
  };
  SetClientConfigAction(command, std::move(run_action), load_config);
}

const std::optional<uint64_t>& AddBandwidthLimitOption(Command& command) {
  return command.AddRateOption("--bwlimit",
                               "Limit for all file data of the command, such as 50MB/s or 1Gbit");
}

absl::Status SetBandwidthLimit(std::optional<uint64_t> rate, ClientConfig& config) {
  if (rate == 0) return absl::InvalidArgumentError("--bwlimit must be at least 1B/s");
  config.max_bytes_per_second = rate.value_or(0);
  return absl::OkStatus();
}

void SetTransferAction(Command& command, std::function<absl::Status(Client&, uint64_t)> action) {
  const auto& rate = AddBandwidthLimitOption(command);
  const auto& memory = command.AddSizeOption(
      "--memory", "For buffers; a transfer needs about one second of its rate (default 1GiB)");
  SetClientConfigAction(
      command, [&rate, &memory, action = std::move(action)](ClientConfig config) -> absl::Status {
        RETURN_IF_ERROR(SetBandwidthLimit(rate, config));
        config.memory_bytes = memory.value_or(config.memory_bytes);
        config.fails_fast_on_overload = false;
        ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
        return action(*client, config.max_bytes_per_second);
      });
}

std::string FormatClientConfig(const ClientConfig& config) {
  return absl::StrFormat("masters = %s\naccess_key = %s\nsecret_key = %s\nencryption = %s\n",
                         FormatTomlArray(config.masters), QuoteTomlString(config.access_key),
                         QuoteTomlString(config.secret_key), config.encryption ? "true" : "false");
}

}  // namespace rackfs
