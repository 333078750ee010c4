#include "runtime/linux/process_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include <absl/strings/str_split.h>

namespace rackfs {
namespace {

uint64_t GetResourceLimit(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

// Returns the least number in the files `file_name` of `group` and its ancestors.
uint64_t ReadGroupLimit(const std::filesystem::path& mount_point,
                        const std::filesystem::path& group, const char* file_name) {
  uint64_t least_limit = UINT64_MAX;
  for (std::filesystem::path path = group.relative_path();; path = path.parent_path()) {
    if (uint64_t limit = 0; std::ifstream(mount_point / path / file_name) >> limit) {
      least_limit = std::min(least_limit, limit);
    }
    if (path.empty()) return least_limit;
  }
}

}  // namespace

uint64_t GetDescriptorLimit() { return GetResourceLimit(RLIMIT_NOFILE); }

uint64_t GetMemoryLimitBytes() {
  uint64_t limit = std::min({static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                             GetResourceLimit(RLIMIT_DATA), GetResourceLimit(RLIMIT_AS)});
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // "ID:CONTROLLERS:PATH". The line of a version 2 hierarchy has no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (fields[1].empty()) {
      limit = std::min(limit, ReadGroupLimit("/sys/fs/cgroup", fields[2], "memory.max"));
    } else if (fields[1] == "memory") {
      limit = std::min(limit,
                       ReadGroupLimit("/sys/fs/cgroup/memory", fields[2], "memory.limit_in_bytes"));
    }
  }
  return limit;
}

}  // namespace rackfs
