#pragma once

#include <cstdint>
#include <memory>

#include <absl/functional/any_invocable.h>
#include <boost/intrusive/list.hpp>

#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace rackfs {

// Orders the client I/O of one disk. It bounds the operations and the bulk bytes in flight, so that
// the queue forms here, where waiting writes merge, small operations overtake bulk transfers, and a
// transfer that continues the previous one avoids a seek. See journal/spinning-disks.md.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive its slots and waiting callers.
class IoScheduler {
  struct Releaser {
    void operator()(IoScheduler* scheduler) const { scheduler->ReleaseSlot(bulk_bytes); }
    uint64_t bulk_bytes;
  };

 public:
  // Admits the next operation on destruction.
  using Slot = std::unique_ptr<IoScheduler, Releaser>;

  // `get_slot_limit` returns the current bound on the operations in flight.
  IoScheduler(Runtime& runtime, absl::AnyInvocable<uint32_t()> get_slot_limit)
      : runtime_(runtime), get_slot_limit_(std::move(get_slot_limit)) {}

  // Waits until a transfer at `offset` of `file` may start. `length` must outlive the call, and may
  // grow during the wait.
  Task<Slot> AcquireSlot(const File& file, uint64_t offset, const uint64_t& length);

  uint32_t GetWaiterCount() const { return waiter_count_; }

 private:
  struct Request : boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Request(Runtime& runtime, const File& target, uint64_t start, const uint64_t& byte_count)
        : file(&target), offset(start), length(byte_count), grant(runtime) {}

    const File* file;
    uint64_t offset;
    const uint64_t& length;
    ConditionVariable grant;
    Slot slot;
  };

  void ReleaseSlot(uint64_t bulk_bytes);
  void GrantSlots();
  // Returns null if no waiter may start.
  Request* ChooseWaiter();
  bool ContinuesRun(const Request& request) const;

  Runtime& runtime_;
  absl::AnyInvocable<uint32_t()> get_slot_limit_;
  // Oldest first.
  boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> waiters_;
  uint32_t waiter_count_ = 0;
  uint32_t slot_count_ = 0;
  uint64_t bulk_bytes_ = 0;
  // The sequence of adjacent bulk transfers that were granted last. The file is only compared.
  const File* run_file_ = nullptr;
  uint64_t run_start_ = 0;
  uint64_t run_end_ = 0;
};

}  // namespace rackfs
