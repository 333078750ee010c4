#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "rackfs/buffer.h"
#include "runtime/task.h"

// Errors of this interface: NotFound, AlreadyExists, ResourceExhausted with ErrorReason::kNoSpace,
// Unavailable for exhausted descriptors or memory, and Internal for EIO and the rest. Each carries
// ErrorDetail::kErrno. Operations have no deadline, and concurrent ones complete in any order.

namespace rackfs {

// An open file. It is closed on destruction, after its pending operations.
//
// After a power cut, each 4 KiB sector written since the last Sync() independently holds its old or
// new content, and the file has any size that it had since then.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `length` bytes only at the end of the file.
  virtual Task<absl::StatusOr<Buffer>> Read(uint64_t offset, size_t length) = 0;

  // Writes the concatenation of `parts`. After an error, the range has unspecified content.
  virtual Task<absl::Status> Write(uint64_t offset, std::vector<Buffer> parts) = 0;

  // Makes the size and the writes that completed before this call durable, but not the directory
  // entry. After an error those writes may be lost, even if a later Sync() succeeds.
  virtual Task<absl::Status> Sync() = 0;

  // Equals Write() followed by Sync(), but can save a handoff between threads.
  virtual Task<absl::Status> WriteAndSync(uint64_t offset, std::vector<Buffer> parts) {
    const absl::Status status = co_await Write(offset, std::move(parts));
    if (!status.ok()) co_return status;
    co_return co_await Sync();
  }

  virtual Task<absl::Status> Truncate(uint64_t size) = 0;

  // Reserves space for the range without changing the size, if the file system supports that.
  virtual Task<absl::Status> Preallocate(uint64_t offset, uint64_t length) = 0;

  virtual Task<absl::StatusOr<uint64_t>> GetSize() = 0;
};

enum class OpenMode {
  kReadOnly,
  kReadWrite,
  // Returns AlreadyExists if the file exists.
  kCreateNew,
  kCreateOrTruncate,
};

struct OpenOptions {
  OpenMode mode = OpenMode::kReadOnly;
  // Bypasses the page cache where the file system allows it. Offsets and total lengths of reads and
  // writes must then be multiples of Buffer::kAlignment. Unaligned parts cost a copy.
  bool use_direct_io = false;
  // A sync returns NotFound if the path no longer names the file, whose content a restart then
  // lacks.
  bool requires_link = false;
};

struct DirectoryEntry {
  std::string name;
  bool is_directory = false;
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
};

// A directory tree on one device. Paths are relative to its root, which is ".". A stalled disk
// delays neither the event loop nor other disks.
//
// A creation, rename or removal is durable only after SyncDirectory() of each affected directory.
//
// Thread ownership: the disk and its files belong to the runtime that opened it.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Task<absl::StatusOr<std::shared_ptr<File>>> OpenFile(std::string path,
                                                               OpenOptions options) = 0;

  // Succeeds if the directory exists. The parent must exist.
  virtual Task<absl::Status> CreateDirectory(std::string path) = 0;
  virtual Task<absl::Status> SyncDirectory(std::string path) = 0;

  // Returns the entries sorted by name.
  virtual Task<absl::StatusOr<std::vector<DirectoryEntry>>> ListDirectory(std::string path) = 0;

  // Atomically replaces `destination`. Open files keep referring to their original content.
  virtual Task<absl::Status> RenameFile(std::string source, std::string destination) = 0;
  virtual Task<absl::Status> RemoveFile(std::string path) = 0;

  virtual Task<absl::StatusOr<DiskSpace>> GetSpace() = 0;

  // Lets the directory be opened again while this object exists. No operation may start afterwards.
  virtual void ReleaseLock() {}
};

}  // namespace rackfs
