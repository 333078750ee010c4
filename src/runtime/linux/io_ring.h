#pragma once

#include <liburing.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <memory>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "common/check.h"
#include "runtime/linux/event_loop.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Submits disk operations to io_uring from the loop, which also reaps their completions.
class IoRing {
 public:
  explicit IoRing(const EventLoop& loop)
      : runtime_(loop.runtime), events_(loop.io_context, eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
    RACKFS_CHECK(io_uring_queue_init(1024, &ring_, 0) == 0);
    RACKFS_CHECK(io_uring_register_eventfd(&ring_, events_.native_handle()) == 0);
    WaitForCompletions();
  }

  // `prepare` fills the entry. The caller keeps the memory of the operation alive.
  template <typename Prepare>
  Task<int> Run(Prepare prepare) {
    const Promise<int> promise(runtime_);
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    prepare(entry);
    io_uring_sqe_set_data(entry, new Promise<int>(promise));
    RACKFS_CHECK(io_uring_submit(&ring_) == 1);
    const int result = *co_await promise.TakeValue();
    errno = -result;
    co_return result;
  }

 private:
  void WaitForCompletions() {
    events_.async_read_some(
        boost::asio::buffer(&event_count_, sizeof(event_count_)),
        [this](boost::system::error_code error, size_t) {
          if (error) return;
          for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0;) {
            std::unique_ptr<Promise<int>>(static_cast<Promise<int>*>(io_uring_cqe_get_data(entry)))
                ->SetValue(entry->res);
            io_uring_cqe_seen(&ring_, entry);
          }
          WaitForCompletions();
        });
  }

  Runtime& runtime_;
  io_uring ring_;
  boost::asio::posix::stream_descriptor events_;
  uint64_t event_count_ = 0;
};

}  // namespace rackfs
