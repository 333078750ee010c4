#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "common/status.h"
#include "fuse/mount.h"
#include "monitoring/monitoring_server.h"

namespace rackfs {
namespace {

// The part of the configured memory for written bytes that the client has not taken yet.
constexpr uint64_t kWriteBufferDivisor = 8;

}  // namespace

void AddMountCommand(Command& root) {
  Command& command = root.AddCommand("mount", "Mount the cluster with FUSE, in the foreground");
  const auto& mount_point = command.AddArgument("MOUNTPOINT", "Existing local directory");
  const auto& path = command.AddOption("--path", "PATH", "Directory to mount (default /)");
  const auto& is_read_only = command.AddFlag("--read-only", "Refuse changes");
  const auto& cache_timeout = command.AddDurationOption(
      "--metadata-cache", "Reuse attributes and directory names for this long (default 0s)");
  command.AddFlag("--allow-mmap", "Has no effect: private mappings are always allowed");
  const auto& metrics_address =
      command.AddOption("--metrics-listen", "HOST:PORT", "Serve Prometheus metrics");
  SetClientConfigAction(command, [&](ClientConfig config) -> absl::Status {
    config.fails_fast_on_overload = false;
    ASSIGN_OR_RETURN(const std::unique_ptr<Client> client, Client::Create(config));
    ASSIGN_OR_RETURN(const auto metrics_server,
                     monitoring::StartMonitoringServer(
                         {.address = metrics_address.value_or(""), .role = "mount"}));
    const auto print_instructions = [&] {
      PrintError("mounted; unmount with: fusermount3 -u " + QuoteShellWord(mount_point));
    };
    return ServeMount(*client,
                      {mount_point, path.value_or("/"), is_read_only, cache_timeout.value_or(0s),
                       config.memory_bytes / kWriteBufferDivisor, print_instructions});
  });
}

}  // namespace rackfs
