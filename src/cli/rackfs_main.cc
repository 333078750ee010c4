#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#if __has_feature(thread_sanitizer)
#include <google/protobuf/descriptor.pb.h>
#endif

#include "cli/bench/bench_commands.h"
#include "cli/commands/commands.h"
#include "cli/interruption.h"

namespace rackfs {
namespace {

// A closed standard descriptor would be reused for a socket or file, which would then receive the
// output. The replacement is an unconnected socket, which fails also as /dev/stdin or /dev/stdout.
void ReserveStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) >= 0) continue;
    socket(AF_UNIX, SOCK_STREAM, 0);
  }
}

// Standard output carries file data, so the library must not log to it.
void ConfigureClientLogging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("client"));
  spdlog::set_pattern("rackfs: %l: %v");
  spdlog::set_level(spdlog::level::warn);
  spdlog::cfg::load_env_levels();
}

void AddCommands(Command& root) {
  root.BeginSection("Files");
  AddTransferCommands(root);
  AddContentCommands(root);
  AddListingCommands(root);
  AddNamespaceCommands(root);
  AddStorageClassCommand(root);
  AddTrashCommands(root);
  AddUploadCommands(root);
  AddInspectionCommands(root);

  root.BeginSection("Administration");
  AddStatusCommand(root);
  AddWaitHealthyCommand(root);
  AddFsckCommand(root);
  AddAuditCommand(root);
  AddTeamCommands(root);
  AddAdministrationCommands(root);

  root.BeginSection("Servers");
  AddClusterCommands(root);
  AddInitCommand(root);
  AddClusterKeyCommands(root);
  AddServerCommands(root);
  AddMasterStateCommands(root);
  AddMountCommand(root);
  AddS3Command(root);

  root.BeginSection("Benchmarks");
  AddBenchCommands(root);
}

}  // namespace
}  // namespace rackfs

int main(int argument_count, char** arguments) {
#if __has_feature(thread_sanitizer)
  // Protobuf's library is not instrumented, so ThreadSanitizer would miss the guards of the static
  // variables that the first use of a descriptor initializes. This use precedes every thread.
  google::protobuf::FileDescriptorProto::descriptor();
#endif
  rackfs::ReserveStandardDescriptors();
  rackfs::ConfigureClientLogging();
  rackfs::Command root("rackfs stores large files in three racks, verified end to end.");
  rackfs::AddCommands(root);
  const int exit_status = root.Run(argument_count, arguments);
  rackfs::RaiseInterceptedSignal();
  return exit_status;
}
