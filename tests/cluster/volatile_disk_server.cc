// A disk with a volatile write cache, served as a FUSE file for use below a loop device. Writes
// stay in the memory of this process until a flush stores them in the image, so SIGKILL is a power
// cut.
//
// Usage: volatile_disk_server IMAGE_FILE MOUNT_FILE. Prints a line once the disk is mounted.

#define FUSE_USE_VERSION 35
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <map>
#include <string>

namespace {

constexpr off_t kSectorBytes = 512;

struct VolatileDisk {
  int image_descriptor = -1;
  // The unflushed sectors by offset.
  std::map<off_t, std::string> cache;
};

VolatileDisk& GetDisk() { return *static_cast<VolatileDisk*>(fuse_get_context()->private_data); }

bool IsAligned(off_t offset, size_t length) {
  return offset % kSectorBytes == 0 && length % kSectorBytes == 0;
}

int GetAttributes(const char* /*path*/, struct stat* attributes, fuse_file_info* /*file*/) {
  return fstat(GetDisk().image_descriptor, attributes) == 0 ? 0 : -errno;
}

int OpenFile(const char* /*path*/, fuse_file_info* file) {
  file->direct_io = 1;
  return 0;
}

int ReadSectors(const char* /*path*/, char* output, size_t length, off_t offset,
                fuse_file_info* /*file*/) {
  if (!IsAligned(offset, length)) return -EINVAL;
  const VolatileDisk& disk = GetDisk();
  const ssize_t read_bytes = pread(disk.image_descriptor, output, length, offset);
  if (read_bytes < 0) return -errno;
  for (auto sector = disk.cache.lower_bound(offset);
       sector != disk.cache.end() && sector->first < offset + read_bytes; ++sector) {
    sector->second.copy(output + (sector->first - offset), kSectorBytes);
  }
  return static_cast<int>(read_bytes);
}

int WriteSectors(const char* /*path*/, const char* input, size_t length, off_t offset,
                 fuse_file_info* /*file*/) {
  if (!IsAligned(offset, length)) return -EINVAL;
  for (size_t position = 0; position < length; position += kSectorBytes) {
    GetDisk().cache[offset + static_cast<off_t>(position)].assign(input + position, kSectorBytes);
  }
  return static_cast<int>(length);
}

int FlushCache(const char* /*path*/, int /*is_data_only*/, fuse_file_info* /*file*/) {
  VolatileDisk& disk = GetDisk();
  for (const auto& [offset, bytes] : disk.cache) {
    if (pwrite(disk.image_descriptor, bytes.data(), kSectorBytes, offset) != kSectorBytes) {
      return -EIO;
    }
  }
  disk.cache.clear();
  return 0;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::fprintf(stderr, "usage: %s IMAGE_FILE MOUNT_FILE\n", arguments[0]);
    return 2;
  }
  VolatileDisk disk{.image_descriptor = open(arguments[1], O_RDWR | O_CLOEXEC)};
  if (disk.image_descriptor < 0) {
    std::perror(arguments[1]);
    return 1;
  }
  fuse_operations operations = {};
  operations.getattr = GetAttributes;
  operations.open = OpenFile;
  operations.read = ReadSectors;
  operations.write = WriteSectors;
  operations.fsync = FlushCache;
  fuse_args fuse_arguments = FUSE_ARGS_INIT(1, arguments);
  fuse* file_system = fuse_new(&fuse_arguments, &operations, sizeof(operations), &disk);
  if (file_system == nullptr || fuse_mount(file_system, arguments[2]) != 0) return 1;
  std::puts("mounted");
  std::fflush(stdout);
  const int result = fuse_loop(file_system);
  fuse_destroy(file_system);
  fuse_opt_free_args(&fuse_arguments);
  return result == 0 ? 0 : 1;
}
