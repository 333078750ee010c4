#include "client/tree/dropped_properties.h"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <algorithm>

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "client/transfer/local_file_version.h"

namespace rackfs {

DroppedProperties FindDroppedProperties(const std::string& local_path) {
  DroppedProperties dropped;
  const auto status = GetLocalFileStatus(local_path, /*follows_symlink=*/true);
  if (status.ok() && S_ISREG(status->mode) && status->link_count > 1) dropped.hard_link_count = 1;
  if (listxattr(local_path.c_str(), nullptr, 0) <= 0) return dropped;

  std::string names(XATTR_LIST_MAX, '\0');
  names.resize(std::max<ssize_t>(0, listxattr(local_path.c_str(), names.data(), names.size())));
  for (const absl::string_view name : absl::StrSplit(names, '\0', absl::SkipEmpty())) {
    if (absl::StartsWith(name, "system.") && absl::StrContains(name, "acl")) {
      dropped.acl_count = 1;
    } else if (name != "security.selinux") {
      // The policy of a host gives every file that label, also a downloaded one.
      dropped.extended_attribute_count = 1;
    }
  }
  return dropped;
}

}  // namespace rackfs
