#include "fuse/kernel_sizes.h"

#include <algorithm>
#include <utility>

#include "fuse/posix_mapping.h"

namespace rackfs {
namespace {

// Covers the time from an observation until the kernel has used the reply that it leads to.
constexpr Duration kExtensionDelay = 300ms;
// A probe whose lookup changes the size then waits for the pages that are being read. The next one
// finds that size and does not wait.
constexpr Duration kLocklessProbeInterval = 5ms;
constexpr size_t kMaxLocklessProbeCount = 8;
// FIONREAD returns 32 bits, and so does not show this extension.
constexpr uint64_t kExtensionBytes = uint64_t{1} << 40;

}  // namespace

uint64_t KernelSizes::File::GetSize() const {
  return std::max(state.size + unsubmitted_append_bytes, pending_end) +
         (is_extended ? kExtensionBytes : 0);
}

bool KernelSizes::File::Observe(const ContentState& observed, uint64_t current_rollback_count) {
  const bool was_extended = std::exchange(is_extended, false);
  observation_time = TimePoint::clock::now();
  if (observed.version <= state.version && rollback_count == current_rollback_count) {
    return was_extended;
  }
  rollback_count = current_rollback_count;
  state = observed;
  return true;
}

void KernelSizes::AddDescriptor(uint64_t file_id, uint64_t node_id) {
  const MutexLock lock(mutex_);
  ++files_[file_id].descriptor_counts_by_node[node_id];
  UpdateWatchdog(files_[file_id]);
}

void KernelSizes::ChangeWriterCount(uint64_t file_id, int difference) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [&](File& file) {
    file.writer_count += difference;
    file.is_extended = false;
  });
  UpdateWatchdog(files_.at(file_id));
}

std::shared_ptr<void> KernelSizes::BeginSeek(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const auto file = files_.find(file_id);
  if (file == files_.end()) return nullptr;
  std::shared_ptr<void> seek = file->second.seek;
  UpdateWatchdog(file->second);
  return {nullptr, [this, file_id, seek = std::move(seek)](void* /*unused*/) mutable {
            const MutexLock end_lock(mutex_);
            seek.reset();
            if (const auto entry = files_.find(file_id); entry != files_.end()) {
              UpdateWatchdog(entry->second);
            }
          }};
}

void KernelSizes::RemoveDescriptor(uint64_t file_id, uint64_t node_id) {
  const MutexLock lock(mutex_);
  ApplyWatchdogExtensions();
  auto& counts = files_.at(file_id).descriptor_counts_by_node;
  if (--counts[node_id] == 0) {
    counts.erase(node_id);
    watchdog_.RemoveNode(node_id);
  }
  if (counts.empty()) files_.erase(file_id);
  change_.notify_all();
}

void KernelSizes::ForgetNode(uint64_t node_id) {
  const MutexLock lock(mutex_);
  nodes_.erase(node_id);
}

std::vector<uint64_t> KernelSizes::ListOpenNodes(uint64_t file_id) {
  const MutexLock lock(mutex_);
  std::vector<uint64_t> node_ids;
  if (const auto file = files_.find(file_id); file != files_.end()) {
    for (const auto& [node_id, count] : file->second.descriptor_counts_by_node) {
      node_ids.push_back(node_id);
    }
  }
  return node_ids;
}

void KernelSizes::ObserveState(uint64_t file_id, const ContentState& state) {
  const MutexLock lock(mutex_);
  bool is_newer = false;
  UpdateFile(file_id, [&](File& file) { is_newer = file.Observe(state, count_rollbacks_()); });
  if (is_newer) StartLockingProbes(file_id);
}

struct stat KernelSizes::OfferAttributes(uint64_t node_id, const FileInfo& file,
                                         bool is_unconditional) {
  const struct stat attributes = ConvertToStat(file);
  if (S_ISLNK(attributes.st_mode)) return attributes;
  const MutexLock lock(mutex_);
  bool is_newer = false;
  UpdateFile(file.file_id, [&](File& open_file) {
    is_newer = open_file.Observe(GetContentState(file), count_rollbacks_());
  });
  Node& node = nodes_[node_id];
  node.attributes = attributes;
  OfferCurrentSize(node);
  if (is_unconditional) {
    node.min_size = node.max_size = node.attributes.st_size;
    change_.notify_all();
  }
  if (is_newer) StartLockingProbes(file.file_id);
  return node.attributes;
}

struct stat KernelSizes::RepeatAttributes(uint64_t node_id) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  OfferCurrentSize(node);
  return node.attributes;
}

void KernelSizes::OfferCurrentSize(Node& node) {
  const auto file = files_.find(node.attributes.st_ino);
  const uint64_t size = file == files_.end() ? node.attributes.st_size : file->second.GetSize();
  node.attributes.st_size = static_cast<off_t>(size);
  node.min_size = std::min(node.min_size, size);
  node.max_size = std::max(node.max_size, size);
}

KernelSizes::LockedRequest KernelSizes::BeginLockedRequest(uint64_t node_id, bool is_truncation) {
  const MutexLock lock(mutex_);
  const auto counter = is_truncation ? &Node::truncation_count : &Node::locked_request_count;
  ++(nodes_[node_id].*counter);
  change_.notify_all();
  return {nullptr, [=, this](void* /*unused*/) {
            const MutexLock end_lock(mutex_);
            if (const auto node = nodes_.find(node_id); node != nodes_.end()) {
              --(node->second.*counter);
            }
          }};
}

SizeMatch KernelSizes::MatchSize(uint64_t node_id, uint64_t offset, uint64_t write_length) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  if (offset < node.min_size || offset > node.max_size) return SizeMatch::kNone;
  SizeMatch match = node.min_size == node.max_size ? SizeMatch::kExact : SizeMatch::kPossible;
  if (offset < node.verified_size && match == SizeMatch::kPossible) match = SizeMatch::kOutdated;
  // The next part of an asynchronous write can precede the reply to this one.
  node.max_size = std::max(node.max_size, offset + write_length);
  return match;
}

void KernelSizes::RecordWriteReply(uint64_t node_id, uint64_t end_offset) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  node.min_size = std::max(node.min_size, end_offset);
  node.max_size = std::max(node.max_size, end_offset);
  change_.notify_all();
}

void KernelSizes::AddPendingWrite(uint64_t file_id, std::optional<uint64_t> offset,
                                  uint64_t length) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [&](File& file) {
    file.pending_end = std::max(file.pending_end, offset.value_or(file.GetSize()) + length);
    if (!offset) file.unsubmitted_append_bytes += length;
  });
}

void KernelSizes::RecordSubmission(uint64_t file_id) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [](File& file) {
    file.pending_end = file.GetSize();
    file.unsubmitted_append_bytes = 0;
  });
}

void KernelSizes::CompleteWrites(uint64_t file_id, const ContentState& state,
                                 uint64_t pending_end) {
  const MutexLock lock(mutex_);
  const uint64_t old_sequence = sequence_;
  UpdateFile(file_id, [&](File& file) {
    file.Observe(state, count_rollbacks_());
    file.pending_end = pending_end;
    file.unsubmitted_append_bytes = 0;
  });
  // A write has failed, or an append has followed that of another client.
  if (sequence_ != old_sequence) StartLockingProbes(file_id);
}

void KernelSizes::SetOutdated(uint64_t file_id, bool is_outdated) {
  const MutexLock lock(mutex_);
  const uint64_t old_sequence = sequence_;
  UpdateFile(file_id, [&](File& file) {
    file.is_extended =
        is_outdated && file.writer_count == 0 &&
        (file.is_extended || (file.synchronization.use_count() == 1 &&
                              TimePoint::clock::now() >= file.observation_time + kExtensionDelay));
  });
  if (sequence_ != old_sequence) StartLockingProbes(file_id);
}

bool KernelSizes::MayBeAtEnd(uint64_t node_id, uint64_t offset) {
  const MutexLock lock(mutex_);
  return offset >= nodes_[node_id].min_size;
}

bool KernelSizes::IsSynchronized(uint64_t file_id, uint64_t skipped_node_id) {
  const MutexLock lock(mutex_);
  ApplyWatchdogExtensions();
  const auto file = files_.find(file_id);
  if (file == files_.end()) return true;
  bool is_synchronized = true;
  for (const auto& [node_id, count] : file->second.descriptor_counts_by_node) {
    is_synchronized &= node_id == skipped_node_id || HasSize(node_id, file->second.GetSize());
  }
  return is_synchronized;
}

absl::Status KernelSizes::Synchronize(uint64_t file_id, uint64_t skipped_node_id,
                                      TimePoint deadline) {
  MutexLock lock(mutex_);
  const uint64_t start_sequence = ++sequence_;
  std::shared_ptr<void> synchronization;
  for (; !is_cancelled_; change_.wait_for(lock, kLocklessProbeInterval)) {
    ApplyWatchdogExtensions();
    const auto file = files_.find(file_id);
    if (file == files_.end()) return absl::OkStatus();
    synchronization = file->second.synchronization;
    file->second.observation_time = TimePoint::clock::now();
    bool is_complete = true;
    for (const auto& [node_id, count] : file->second.descriptor_counts_by_node) {
      const Node& node = nodes_[node_id];
      if (node_id == skipped_node_id || HasSize(node_id, file->second.GetSize())) continue;
      if (node.failure_sequence > start_sequence) return last_failure_;
      StartProbe(file_id, node_id, /*locks_inode=*/true);
      // The reply to a truncation will have the current size.
      if (node.verified_sequence > start_sequence || node.truncation_count > 0) continue;
      is_complete = false;
      // The holder of the lock can wait for another mount that waits for this one. It also proves
      // that the kernel has completed the earlier holders.
      if (node.locked_request_count > 0) StartProbe(file_id, node_id, /*locks_inode=*/false);
    }
    if (is_complete) return absl::OkStatus();
    if (TimePoint::clock::now() >= deadline) {
      return absl::DeadlineExceededError("the kernel has not taken the size of the file");
    }
  }
  return absl::CancelledError("the mount is ending");
}

void KernelSizes::Cancel() {
  const MutexLock lock(mutex_);
  is_cancelled_ = true;
  change_.notify_all();
}

void KernelSizes::UpdateFile(uint64_t file_id, absl::FunctionRef<void(File&)> change) {
  ApplyWatchdogExtensions();
  const auto entry = files_.find(file_id);
  if (entry == files_.end()) return;
  File& file = entry->second;
  const uint64_t old_size = file.GetSize();
  change(file);
  if (file.GetSize() == old_size) return;
  file.change_sequence = ++sequence_;
  change_.notify_all();
  UpdateWatchdog(file);
}

void KernelSizes::UpdateWatchdog(const File& file) {
  for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
    watchdog_.SetNode(node_id, file.writer_count > 0 || file.seek.use_count() > 1
                                   ? 0
                                   : file.state.size + kExtensionBytes);
  }
}

void KernelSizes::ApplyWatchdogExtensions() {
  const uint64_t count = watchdog_.GetExtensionCount();
  if (std::exchange(extension_count_, count) == count) return;
  for (auto& [file_id, file] : files_) {
    file.change_sequence = ++sequence_;
    if (file.writer_count > 0) continue;
    // The extension ends with the lapse, unless a reply is about to use the exact size.
    file.is_extended = file.synchronization.use_count() == 1;
    for (const auto& [node_id, descriptor_count] : file.descriptor_counts_by_node) {
      Node& node = nodes_[node_id];
      node.max_size = std::max(node.max_size, file.state.size + kExtensionBytes);
      node.verified_sequence = 0;
    }
    StartLockingProbes(file_id);
  }
}

bool KernelSizes::HasSize(uint64_t node_id, uint64_t size) {
  const Node& node = nodes_[node_id];
  // The range is empty before the first reply.
  return node.min_size >= size && node.max_size <= size;
}

void KernelSizes::StartLockingProbes(uint64_t file_id) {
  const File& file = files_.at(file_id);
  for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
    if (!HasSize(node_id, file.GetSize())) StartProbe(file_id, node_id, /*locks_inode=*/true);
  }
}

void KernelSizes::StartProbe(uint64_t file_id, uint64_t node_id, bool locks_inode) {
  Node& node = nodes_[node_id];
  if (is_cancelled_) return;
  if (locks_inode) {
    if (std::exchange(node.has_locking_probe, true)) return;
  } else {
    const TimePoint now = TimePoint::clock::now();
    if (node.lockless_probe_count == kMaxLocklessProbeCount ||
        (node.lockless_probe_count > 0 &&
         now < node.lockless_probe_time + kLocklessProbeInterval)) {
      return;
    }
    ++node.lockless_probe_count;
    node.lockless_probe_time = now;
  }
  probe_.StartProbe(KernelProbe::GetNodePath(node_id),
                    locks_inode ? ProbeCall::kLockInode : ProbeCall::kLookUp,
                    std::bind_front(&KernelSizes::CompleteProbe, this, file_id, node_id,
                                    locks_inode, ++sequence_));
}

void KernelSizes::CompleteProbe(uint64_t file_id, uint64_t node_id, bool locks_inode,
                                uint64_t start_sequence, const absl::StatusOr<uint64_t>& size) {
  const MutexLock lock(mutex_);
  change_.notify_all();
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end()) return;
  Node& node = entry->second;
  if (locks_inode) {
    node.has_locking_probe = false;
  } else if (node.lockless_probe_count > 0) {
    --node.lockless_probe_count;
  }
  if (!size.ok()) {
    node.failure_sequence = start_sequence;
    last_failure_ = size.status();
    return;
  }
  const auto file = files_.find(file_id);
  if (file == files_.end()) return;
  if (*size == file->second.GetSize()) {
    node.verified_sequence = std::max(node.verified_sequence, start_sequence);
    node.verified_size = *size;
    // Without the lock, a write with an offset from the old size can still be on its way.
    if (locks_inode && file->second.change_sequence < start_sequence) {
      node.min_size = node.max_size = *size;
    }
  }
  StartLockingProbes(file_id);
}

}  // namespace rackfs
