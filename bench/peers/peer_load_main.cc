// Runs the workloads of `rackfs bench stream` through the interfaces of other systems.

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "peer_clients.h"
#include "runtime/linux/system_call.h"

namespace rackfs {
namespace {

void EvictPageCache(const std::string& directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory, error)) {
    if (!entry.is_regular_file(error)) continue;
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    sync_file_range(file.GetValue(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    posix_fadvise(file.GetValue(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

int RunPeerLoad(int argument_count, char** arguments) {
  Command root("Run the workloads of `rackfs bench stream` on another system");
  Command& command = root.AddCommand("stream", "Run the workloads");
  const auto& interface = command.AddArgument("INTERFACE", "posix, http, blob or rados");
  const auto& targets = command.AddArguments(
      "TARGET", "Directories, URLs or ceph.conf; the clients use several targets in turn");
  const auto& queue_depth =
      command.AddCountOption("--depth", "Objects of one file in flight (default 4)");
  const auto& data_directory =
      command.AddOption("--evict", "DIRECTORY", "Server data to evict from the page cache");
  size_t client_count = 0;
  const auto create_client = [&]() -> ClientResult {
    const std::string& target = targets[client_count++ % targets.size()];
    if (interface == "posix") return CreatePosixClient(target);
    if (interface == "http") return CreateHttpClient(target);
    if (interface == "blob") return CreateBlobClient(target, queue_depth.value_or(4));
    if (interface == "rados") return CreateRadosClient(target, queue_depth.value_or(4));
    return absl::InvalidArgumentError("unknown interface: " + interface);
  };
  command.SetAction([&, run_workloads = AddStreamOptions(command)] {
    return run_workloads({.create_client = create_client,
                          .evict_caches = [&] { EvictPageCache(data_directory.value_or("")); }});
  });
  return root.Run(argument_count, arguments);
}

}  // namespace
}  // namespace rackfs

int main(int argument_count, char** arguments) {
  return rackfs::RunPeerLoad(argument_count, arguments);
}
