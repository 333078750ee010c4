#include "client/transfer/pipe_writer.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

#include "common/constants.h"
#include "common/status.h"

namespace rackfs {
namespace {

constexpr int kPrivatePipeBytes = 512 * kKiB;

}  // namespace

absl::Status PipeWriter::WriteBytes(std::string_view bytes) {
  if (bytes.size() >= kPrivatePipeBytes && !std::exchange(has_tried_to_open_, true)) {
    OpenPrivatePipe();
  }
  if (!read_end_ || !write_end_) return output_.WriteBytes(bytes, std::nullopt);
  while (!bytes.empty()) {
    ssize_t queued_bytes = write(write_end_->GetValue(), bytes.data(), bytes.size());
    if (queued_bytes < 0) return MakeLocalError("cannot write to", output_.GetName());
    bytes.remove_prefix(queued_bytes);
    while (queued_bytes > 0) {
      RETURN_IF_ERROR(output_.WaitForEvent(POLLOUT));
      const ssize_t moved_bytes = splice(read_end_->GetValue(), nullptr, output_.GetDescriptor(),
                                         nullptr, queued_bytes, SPLICE_F_NONBLOCK);
      if (moved_bytes >= 0) {
        queued_bytes -= moved_bytes;
      } else if (errno != EINTR && errno != EAGAIN) {
        return MakeLocalError("cannot write to", output_.GetName());
      }
    }
  }
  return absl::OkStatus();
}

void PipeWriter::OpenPrivatePipe() {
  std::array<int, 2> descriptors = {};
  if (fcntl(output_.GetDescriptor(), F_GETPIPE_SZ) < 0 ||
      pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    return;
  }
  read_end_.emplace(descriptors[0]);
  write_end_.emplace(descriptors[1]);
  // Above the limit of the user, the pipe keeps its size.
  fcntl(write_end_->GetValue(), F_SETPIPE_SZ, kPrivatePipeBytes);
}

}  // namespace rackfs
