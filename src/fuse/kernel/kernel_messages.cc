#include "fuse/kernel/kernel_messages.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <tuple>

namespace rackfs {
namespace {

// A notification has the `request_id` zero, and its type in `code`.
void SendMessage(int device, uint64_t request_id, int code, iovec body) {
  fuse_out_header header = {.len = static_cast<uint32_t>(sizeof(header) + body.iov_len),
                            .error = code,
                            .unique = request_id};
  const std::array<iovec, 2> parts = {{{&header, sizeof(header)}, body}};
  std::ignore = writev(device, parts.data(), parts.size());
}

void InvalidateInode(int device, fuse_notify_inval_inode_out body) {
  SendMessage(device, /*request_id=*/0, FUSE_NOTIFY_INVAL_INODE, {&body, sizeof(body)});
}

}  // namespace

void InvalidateAttributes(int device, uint64_t node_id) {
  InvalidateInode(device, {.ino = node_id, .off = -1});
}

void RaiseKernelSize(int device, uint64_t node_id, uint64_t size) {
  InvalidateAttributes(device, node_id);
  // Storing a byte raises the size without a request.
  struct {
    fuse_notify_store_out range;
    char byte = 0;
  } body = {{.nodeid = node_id, .offset = size - 1, .size = 1}};
  SendMessage(device, /*request_id=*/0, FUSE_NOTIFY_STORE, {&body, sizeof(body.range) + 1});
}

void InvalidatePages(int device, uint64_t node_id, uint64_t offset, uint64_t length) {
  InvalidateInode(
      device,
      {.ino = node_id, .off = static_cast<int64_t>(offset), .len = static_cast<int64_t>(length)});
}

void SendErrorReply(int device, uint64_t request_id, int error_number) {
  SendMessage(device, request_id, -error_number, {});
}

void SendAttributeReply(int device, uint64_t request_id, const struct stat& attributes) {
  fuse_attr_out body = {.attr = {.ino = attributes.st_ino,
                                 .size = static_cast<uint64_t>(attributes.st_size),
                                 .blocks = static_cast<uint64_t>(attributes.st_blocks),
                                 .atime = static_cast<uint64_t>(attributes.st_atim.tv_sec),
                                 .mtime = static_cast<uint64_t>(attributes.st_mtim.tv_sec),
                                 .ctime = static_cast<uint64_t>(attributes.st_ctim.tv_sec),
                                 .atimensec = static_cast<uint32_t>(attributes.st_atim.tv_nsec),
                                 .mtimensec = static_cast<uint32_t>(attributes.st_mtim.tv_nsec),
                                 .ctimensec = static_cast<uint32_t>(attributes.st_ctim.tv_nsec),
                                 .mode = attributes.st_mode,
                                 .nlink = static_cast<uint32_t>(attributes.st_nlink),
                                 .uid = attributes.st_uid,
                                 .gid = attributes.st_gid,
                                 .blksize = static_cast<uint32_t>(attributes.st_blksize)}};
  SendMessage(device, request_id, /*code=*/0, {&body, sizeof(body)});
}

}  // namespace rackfs
