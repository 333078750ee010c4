#include "cli/bench/bench_commands.h"

namespace rackfs {

void AddBenchCommands(Command& root) {
  Command& bench = root.AddCommand("bench", "Run a benchmark against the cluster");
  AddArchiveCommand(bench);
  AddMetadataCommand(bench);
  AddStreamCommand(bench);
  AddOverloadCommand(bench);
}

}  // namespace rackfs
