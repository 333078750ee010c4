#pragma once

#include "cli/command.h"

namespace rackfs {

// Adds `bench` and its subcommands to the root command.
void AddBenchCommands(Command& root);

// Each adds one subcommand to `bench`.
void AddArchiveCommand(Command& bench);
void AddMetadataCommand(Command& bench);
void AddStreamCommand(Command& bench);
void AddOverloadCommand(Command& bench);

}  // namespace rackfs
