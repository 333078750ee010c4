#pragma once

#include <string>

#include <absl/status/status.h>

#include "metadata/namespace/inode.h"
#include "proto/master.pb.h"

// The checks for an access key with proto::KeyOptions::path. They come on top of those of its team.
namespace rackfs::metadata {

struct Tables;

// For a staged inode, returns its target. For one in the trash, its path at the time of deletion.
std::string GetInodePath(const Tables& tables, InodeSlot slot);

// `key_path` is canonical.
bool IsInodeInKeyPath(const Tables& tables, const std::string& key_path, InodeSlot slot);

// Return PermissionDenied if `request` names anything outside `key_path`. The key can see that the
// directories above that exist.
absl::Status CheckKeyPath(const Tables& tables, TeamId caller, const std::string& key_path,
                          const proto::MutationRequest& request);
absl::Status CheckKeyPath(const Tables& tables, TeamId caller, const std::string& key_path,
                          const proto::QueryRequest& request);

}  // namespace rackfs::metadata
