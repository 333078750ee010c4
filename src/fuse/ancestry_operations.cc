// The kernel resolves ".." to the parent in which it looked up a directory, without a request.
// These operations of FileSystem refuse such a call after another client has moved the directory.
#include "common/status.h"
#include "fuse/caller_inspection.h"
#include "fuse/file_system.h"

namespace rackfs {

absl::Status FileSystem::CheckAccess(fuse_req_t request, fuse_ino_t inode, int /*mask*/) {
  RETURN_IF_ERROR(CheckParentTraversal(request, inode));
  fuse_reply_err(request, 0);
  return absl::OkStatus();
}

absl::Status FileSystem::CheckParentTraversal(fuse_req_t request, fuse_ino_t inode) {
  if (!nodes_.MayHaveSubdirectory(inode)) return absl::OkStatus();
  for (const uint64_t node_id : ListParentTraversalOrigins(fuse_req_ctx(request)->pid, device_)) {
    RETURN_IF_ERROR(VerifyAncestry(node_id, inode));
  }
  return absl::OkStatus();
}

absl::Status FileSystem::VerifyAncestry(fuse_ino_t inode, fuse_ino_t ancestor) {
  for (const NodeTable::Ancestry& step : nodes_.ListAncestry(inode, ancestor)) {
    ASSIGN_OR_RETURN(const FileInfo child,
                     WaitForResult(client_.GetFileInfo(FileReference::FromId(step.file_id))));
    // The kernel can forget the parent meanwhile, so GetPath() is not applicable.
    std::string path = MakeRelativePath(step.parent_file_id, child.name);
    if (!has_feature_level_2_) {
      ASSIGN_OR_RETURN(path, nodes_.GetPath({step.parent_node_id, child.name}));
    }
    const absl::StatusOr<FileInfo> entry = WaitForResult(client_.GetFileInfo(path));
    if (entry.ok() && entry->file_id == step.file_id) continue;
    if (!absl::IsNotFound(entry.status())) RETURN_IF_ERROR(entry.status());
    return WithReason(absl::AbortedError("the entry has left its parent directory: " + path),
                      ErrorReason::kFileChanged);
  }
  return absl::OkStatus();
}

}  // namespace rackfs
