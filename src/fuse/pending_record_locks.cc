#include "fuse/pending_record_locks.h"

#include <cerrno>
#include <utility>

namespace rackfs {

std::shared_ptr<const PendingRecordLocks::Request> PendingRecordLocks::AddRequest(uint64_t owner,
                                                                                  pid_t thread_id) {
  auto request = std::make_shared<Request>(Request{.owner = owner, .thread_id = thread_id});
  const MutexLock lock(mutex_);
  std::erase_if(requests_, [](const std::weak_ptr<Request>& entry) { return entry.expired(); });
  requests_.push_back(request);
  return request;
}

void PendingRecordLocks::RecordClose(uint64_t owner, pid_t thread_id) {
  MutexLock lock(mutex_);
  has_flush_ = true;
  std::vector<std::shared_ptr<Request>> owner_requests;
  for (const std::weak_ptr<Request>& entry : requests_) {
    if (auto request = entry.lock(); request && request->owner == owner) {
      owner_requests.push_back(std::move(request));
    }
  }
  if (owner_requests.empty()) return;
  lock.unlock();
  const std::optional<int> descriptor = GetClosingDescriptor(thread_id);
  lock.lock();
  for (const auto& request : owner_requests) request->closed_descriptors.insert(descriptor);
}

int PendingRecordLocks::CheckRequest(const Request& request) {
  MutexLock lock(mutex_);
  if (!has_flush_) return 0;
  lock.unlock();
  const std::optional<RecordLockCall> call = GetRecordLockCall(request.thread_id, file_);
  lock.lock();
  const std::set<std::optional<int>>& closed_descriptors = request.closed_descriptors;
  if (!call) return closed_descriptors.empty() ? 0 : ENOLCK;
  if (!call->is_descriptor_open || closed_descriptors.contains(call->descriptor)) return EBADF;
  return closed_descriptors.contains(std::nullopt) ? ENOLCK : 0;
}

}  // namespace rackfs
