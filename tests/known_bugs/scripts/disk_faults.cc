// Preloaded into a chunkserver, emulates faults of the disk at DIRECTORY according to the content
// of the file DIRECTORY.fault:
//   hang       Reads, writes and syncs block until the content changes.
//   delay MS   Each read, write and sync takes MS milliseconds longer.
//   rate KB    Reads and writes are served one at a time, at KB kilobytes per second.
//   error      Reads, writes and syncs fail with EIO.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <mutex>
#include <string>

namespace {

std::string ReadFault(int descriptor) {
  char text[4096];
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  const ssize_t length = readlink(link.c_str(), text, sizeof(text));
  std::string path(text, length > 0 ? length : 0);
  for (int level = 0; level < 3 && path.find('/') != std::string::npos; ++level) {
    if (const int file = open((path + ".fault").c_str(), O_RDONLY | O_CLOEXEC); file >= 0) {
      const ssize_t size = read(file, text, sizeof(text));
      close(file);
      return std::string(text, size > 0 ? size : 0);
    }
    path.resize(path.rfind('/'));
  }
  return "";
}

// Returns false if the operation must fail.
bool ApplyFault(int descriptor, size_t byte_count) {
  std::string fault;
  while ((fault = ReadFault(descriptor)) == "hang") usleep(50'000);
  if (fault.rfind("delay ", 0) == 0) usleep(1000 * atoi(fault.c_str() + 6));
  if (fault.rfind("rate ", 0) == 0) {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    usleep(byte_count * 1000 / atoi(fault.c_str() + 5));
  }
  errno = EIO;
  return fault != "error";
}

}  // namespace

#define CALL_REAL(name, byte_count, ...)                                               \
  static const auto real = reinterpret_cast<decltype(&name)>(dlsym(RTLD_NEXT, #name)); \
  return ApplyFault(descriptor, byte_count) ? real(descriptor, ##__VA_ARGS__) : -1

extern "C" ssize_t pread(int descriptor, void* data, size_t size, off_t offset) {
  CALL_REAL(pread, size, data, size, offset);
}
extern "C" ssize_t pwritev(int descriptor, const iovec* vectors, int count, off_t offset) {
  size_t size = 0;
  for (int index = 0; index < count; ++index) size += vectors[index].iov_len;
  CALL_REAL(pwritev, size, vectors, count, offset);
}
extern "C" int fdatasync(int descriptor) { CALL_REAL(fdatasync, 0); }
extern "C" int fsync(int descriptor) { CALL_REAL(fsync, 0); }
