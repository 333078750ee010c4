#pragma once

#include <sys/stat.h>

#include <cstdint>

#include <absl/status/status.h>

#include "client/posix_attributes.h"
#include "rackfs/types.h"

// The POSIX view of files and errors. Mode, owner and symbolic link target are stored as
// attributes.

namespace rackfs {

inline ContentState GetContentState(const FileInfo& file) {
  return {file.version, file.rewrite_version, file.size};
}

// Returns zero for OK.
int ConvertToErrno(const absl::Status& status);

// The mounting user owns a file that has no owner attribute.
struct stat ConvertToStat(const FileInfo& file);

// Returns the st_blocks of a file without holes.
blkcnt_t CountBlocks(uint64_t size);

void SetUserAttribute(uid_t user_id, Attributes& attributes);
void SetGroupAttribute(gid_t group_id, Attributes& attributes);

}  // namespace rackfs
