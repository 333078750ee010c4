#include "fuse/kernel/pending_page_reads.h"

#include <algorithm>
#include <cerrno>

#include "fuse/kernel/caller_inspection.h"
#include "fuse/kernel/kernel_messages.h"

namespace rackfs {
namespace {

// FUSE_INTERRUPT cannot replace the checks: it reports only the first signal, fatal or not.
constexpr Duration kKillCheckInterval = 100ms;

}  // namespace

std::shared_ptr<const PendingPageReads::Read> PendingPageReads::AddRead(const Read& new_read) {
  auto read = std::make_shared<const Read>(new_read);
  const MutexLock lock(mutex_);
  std::erase_if(reads_, [](const std::weak_ptr<const Read>& entry) { return entry.expired(); });
  reads_.push_back(read);
  return read;
}

bool PendingPageReads::HasRead(uint64_t handle_id) {
  return std::ranges::count(ListReads(), handle_id, &Read::handle_id) > 0;
}

void PendingPageReads::RunKillChecks(BackgroundTasks& tasks, int device) {
  while (tasks.Sleep(kKillCheckInterval)) {
    const TimePoint max_start_time = TimePoint::clock::now() - kKillCheckInterval;
    for (const Read& read : ListReads()) {
      if (read.start_time <= max_start_time && HasFatalSignal(read.thread_id)) {
        SendErrorReply(device, read.request_id, EINTR);
      }
    }
  }
}

std::vector<PendingPageReads::Read> PendingPageReads::ListReads() {
  const MutexLock lock(mutex_);
  std::vector<Read> reads;
  for (const std::weak_ptr<const Read>& entry : reads_) {
    if (const std::shared_ptr<const Read> read = entry.lock()) reads.push_back(*read);
  }
  return reads;
}

}  // namespace rackfs
