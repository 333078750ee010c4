// A library for LD_PRELOAD that shifts the wall clock of one process. The file AUDIT_CLOCK_FILE
// holds the offset in seconds as an int64_t, and may change at any time.
//
// libfaketime cannot be used: it allocates in clock_gettime(), which jemalloc calls at start-up.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

// Both are null until Initialize() has run.
int (*get_real_time)(clockid_t, timespec*) = nullptr;
const volatile int64_t* offset_seconds = nullptr;

[[gnu::constructor]] void Initialize() {
  const char* path = std::getenv("AUDIT_CLOCK_FILE");  // NOLINT(concurrency-mt-unsafe)
  if (path == nullptr) std::abort();
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) std::abort();
  close(descriptor);
  offset_seconds = static_cast<const int64_t*>(mapping);
  get_real_time = reinterpret_cast<decltype(get_real_time)>(dlsym(RTLD_NEXT, "clock_gettime"));
}

}  // namespace

// NOLINTBEGIN(readability-*): the C library determines these declarations.
extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  if (get_real_time == nullptr) return static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  const int result = get_real_time(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *offset_seconds;
  return result;
}

extern "C" int gettimeofday(timeval* result, void*) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  TIMESPEC_TO_TIMEVAL(result, &now);
  return 0;
}
// NOLINTEND(readability-*)
