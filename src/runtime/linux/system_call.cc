#include "runtime/linux/system_call.h"

#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "common/status.h"

namespace rackfs {

FileDescriptor::~FileDescriptor() {
  if (IsValid()) close(value_);
}

absl::Status MakeSystemError(absl::StatusCode code, int error_number, std::string_view operation,
                             std::string_view subject) {
  const std::string description = std::generic_category().message(error_number);
  return WithDetail({code, absl::StrFormat("%s %s: %s", operation, subject, description)},
                    ErrorDetail::kErrno, error_number);
}

absl::Status MakeSocketError(std::string_view operation, std::string_view subject) {
  return MakeSystemError(absl::StatusCode::kUnavailable, errno, operation, subject);
}

size_t GetAvailableCoreCount() {
  cpu_set_t cores;
  // The call fails on a machine with more cores than the mask can hold.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace rackfs
