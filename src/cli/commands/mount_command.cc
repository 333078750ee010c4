#include "cli/client_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "fuse/mount.h"

namespace rackfs {

void AddMountCommand(Command& root) {
  Command& command = root.AddCommand("mount", "Mount the cluster with FUSE, in the foreground");
  const auto& mount_point = command.AddArgument("MOUNTPOINT", "Existing local directory");
  const auto& path = command.AddOption("--path", "PATH", "Directory to mount (default /)");
  const auto& is_read_only = command.AddFlag("--read-only", "Refuse changes");
  SetClientAction(command, [&](Client& client) {
    const auto print_instructions = [&] {
      PrintError("mounted; unmount with: fusermount3 -u " + QuoteShellWord(mount_point));
    };
    return ServeMount(client, {mount_point, path.value_or("/"), is_read_only, print_instructions});
  });
}

}  // namespace rackfs
