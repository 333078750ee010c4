#include "cli/commands/commands.h"
#include "cli/node/key_file.h"
#include "cli/output.h"
#include "common/status.h"

namespace rackfs {
namespace {

void AddStepCommand(Command& group, RotationStep step, const std::string& description,
                    const std::string& next_action) {
  Command& command = group.AddCommand(GetStepName(step), description);
  const auto& path = command.AddArgument("FILE", "Key file, such as DIR/cluster.key");
  command.SetAction([&path, step, next_action]() -> absl::Status {
    RETURN_IF_ERROR(RotateKeyFile(path, step));
    PrintLine("Distribute " + path + " with `rackfs init` and restart all nodes, rack by rack.");
    PrintLine(next_action);
    return absl::OkStatus();
  });
}

}  // namespace

void AddClusterKeyCommands(Command& root) {
  Command& group =
      root.AddCommand("cluster-key", "Rotate the secret of the servers in three steps");
  AddStepCommand(group, RotationStep::kAdd, "Add a new secret that is accepted but not used",
                 "Then run `rackfs cluster-key activate`.");
  AddStepCommand(
      group, RotationStep::kActivate, "Use the new secret, and still accept the old one",
      "Then replace every access key, the administrator's included, with `rackfs team "
      "key create`, wait for security.token_lifetime, and run `rackfs cluster-key retire`.");
  AddStepCommand(group, RotationStep::kRetire, "Remove the old secret",
                 "Access keys that were created before the activation then stop working.");
}

}  // namespace rackfs
