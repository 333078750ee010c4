#pragma once

#include <sys/stat.h>

#include <cstdint>

// Messages to the FUSE device `device` that bypass libfuse. They do not allocate, so a child of a
// process with threads may send them. The kernel ignores one for an unknown node or request.

namespace rackfs {

// Also makes the kernel discard the attributes in the replies to all earlier requests, except those
// to CREATE and SETATTR. Waits for no request.
void InvalidateAttributes(int device, uint64_t node_id);

// Invalidates the attributes, and sets the size of the inode to at least `size`. This locks and
// overwrites the page of the last byte, so that must be far after the end of the file.
void RaiseKernelSize(int device, uint64_t node_id, uint64_t size);

// Waits uninterruptibly for the pages that are being read. A `length` of zero means all pages from
// `offset`.
void InvalidatePages(int device, uint64_t node_id, uint64_t offset = 0, uint64_t length = 0);

// `device` must be the descriptor that has received the request.
void SendErrorReply(int device, uint64_t request_id, int error_number);
void SendAttributeReply(int device, uint64_t request_id, const struct stat& attributes);

}  // namespace rackfs
