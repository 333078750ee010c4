#include "fuse/process_mappings.h"

#include <sys/sysmacros.h>

#include <fstream>
#include <future>
#include <string>
#include <thread>

#include <absl/strings/match.h>
#include <absl/strings/str_format.h>

#include "common/clock.h"

namespace rackfs {
namespace {

constexpr Duration kLockTimeout = 1s;

bool SearchMappings(pid_t thread_id, dev_t device, ino_t inode) {
  const std::string columns =
      absl::StrFormat(" %02x:%02x %d ", major(device), minor(device), inode);
  std::ifstream mappings(absl::StrFormat("/proc/%d/maps", thread_id));
  for (std::string line; std::getline(mappings, line);) {
    if (absl::StrContains(line.substr(0, line.find('/')), columns)) return true;
  }
  return false;
}

}  // namespace

bool HasMappedFile(pid_t thread_id, dev_t device, ino_t inode) {
  std::packaged_task search(SearchMappings);
  std::future<bool> result = search.get_future();
  std::thread(std::move(search), thread_id, device, inode).detach();
  return result.wait_for(kLockTimeout) == std::future_status::timeout || result.get();
}

}  // namespace rackfs
