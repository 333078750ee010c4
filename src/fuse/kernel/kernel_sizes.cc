#include "fuse/kernel/kernel_sizes.h"

#include <algorithm>
#include <utility>

#include "common/status.h"
#include "fuse/kernel/kernel_messages.h"
#include "fuse/posix_mapping.h"

namespace rackfs {
namespace {

// A probe whose lookup changes the size then waits for the pages that are being read. The next one
// finds that size and does not wait.
constexpr Duration kLocklessProbeInterval = 5ms;
constexpr size_t kMaxLocklessProbeCount = 8;
// All those probes can already wait for the read of a page when it suspends the extension.
constexpr size_t kMaxSuspensionProbeCount = 2 * kMaxLocklessProbeCount;
// An older request is taken to wait for the masters, and to keep a probe from the lock.
constexpr Duration kMinBlockedRequestAge = 150ms;
// With two periodic checks, this stays below the 600 ms by which the leader outlasts a delegation.
constexpr Duration kMaxProbeQueueTime = 300ms;
// FIONREAD returns 32 bits, and so does not show this extension.
constexpr uint64_t kExtensionBytes = uint64_t{1} << 40;

bool IsSymlink(const FileInfo& file) {
  return !file.is_directory && file.attributes.contains(kSymlinkAttribute);
}

}  // namespace

void KernelSizes::Node::AddPossibleSize(uint64_t size, bool is_extended) {
  min_size = std::min(min_size, size);
  guaranteed_size = std::min(guaranteed_size, size);
  verified_min_size = std::min(verified_min_size, size);
  max_size = std::max(max_size, size);
  if (!is_extended) {
    max_exact_size = std::max(max_exact_size, size);
    return;
  }
  min_extended_size = std::min(min_extended_size, size);
  extended_request_id = kUnbounded;
  has_exact_probe = false;
}

void KernelSizes::Node::SetOnlySize(uint64_t size, bool is_extended) {
  min_size = guaranteed_size = min_extended_size = kUnbounded;
  max_size = max_exact_size = 0;
  AddPossibleSize(size, is_extended);
}

uint64_t KernelSizes::File::GetExactSize() const {
  return std::max(state.size + unsubmitted_append_bytes, pending_end);
}

uint64_t KernelSizes::File::GetSize() const {
  return GetExactSize() + (is_extended ? kExtensionBytes : 0);
}

uint64_t KernelSizes::File::GetSizeLimit(const Node& node) const {
  return is_extended ? GetSize() : std::min(GetSize(), node.page_end);
}

bool KernelSizes::File::MayHaveExtendedSize(const Node& node) const {
  return is_extended ||
         (node.min_extended_size != kUnbounded &&
          std::max(node.verified_sequence, node.unextended_sequence) <= extension_sequence);
}

bool KernelSizes::File::NeedsExtension() const {
  const std::shared_ptr<ReadDelegation> held = reader_count > 0 ? delegation.lock() : nullptr;
  return held && (has_failed_probe || !held->IsConfirmationCurrent());
}

bool KernelSizes::File::Observe(const ContentState& observed, uint64_t current_rollback_count) {
  if (observed.version <= state.version && rollback_count == current_rollback_count) return false;
  rollback_count = current_rollback_count;
  state = observed;
  return true;
}

void KernelSizes::AddDescriptor(uint64_t file_id, uint64_t node_id,
                                const std::shared_ptr<ReadDelegation>& delegation) {
  const MutexLock lock(mutex_);
  File& file = files_[file_id];
  file.delegation = delegation;
  // An extension must not reach stat() or lseek() through cached attributes.
  if (++file.descriptor_counts_by_node[node_id] == 1) InvalidateAttributes(device_, node_id);
  UpdateWatchdog(file);
}

void KernelSizes::ChangeReaderCount(uint64_t file_id, int difference) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [&](File& file) { file.reader_count += difference; });
  UpdateWatchdog(files_.at(file_id));
}

void KernelSizes::ChangeAppenderCount(uint64_t file_id, int difference) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [&](File& file) { file.appender_count += difference; });
}

void KernelSizes::RemoveDescriptor(uint64_t file_id, uint64_t node_id) {
  const MutexLock lock(mutex_);
  ApplyWatchdogExtensions();
  auto& counts = files_.at(file_id).descriptor_counts_by_node;
  if (--counts[node_id] == 0) {
    counts.erase(node_id);
    watchdog_.RemoveNode(node_id);
    // The next open() drops the pages.
    if (const auto node = nodes_.find(node_id); node != nodes_.end()) {
      node->second.page_end = node->second.recent_page_end = kUnbounded;
    }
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
                                         bool is_unconditional, bool is_truncation) {
  if (IsSymlink(file)) return ConvertToStat(file);
  const MutexLock lock(mutex_);
  Node& node = UpdateAttributes(node_id, file);
  if (is_truncation) {
    // The added bytes are zeros.
    node.page_end = std::max(node.page_end, file.size);
    node.recent_page_end = std::max(node.recent_page_end, file.size);
  }
  const bool is_extended = OfferCurrentSize(node);
  if (is_unconditional) {
    node.SetOnlySize(node.attributes.st_size, is_extended);
    change_.notify_all();
  }
  return node.attributes;
}

struct stat KernelSizes::OfferExactAttributes(uint64_t node_id, const FileInfo& file) {
  if (IsSymlink(file)) return ConvertToStat(file);
  const MutexLock lock(mutex_);
  Node& node = UpdateAttributes(node_id, file);
  if (OfferCurrentSize(node)) {
    // stat() returns the attributes of a reply that the kernel discards.
    InvalidateAttributes(device_, node_id);
    node.attributes.st_size -= kExtensionBytes;
  } else if (node.page_end < file.size && std::cmp_equal(node.attributes.st_size, node.page_end)) {
    InvalidateAttributes(device_, node_id);
    node.attributes.st_size = static_cast<off_t>(file.size);
  }
  return node.attributes;
}

KernelSizes::Node& KernelSizes::UpdateAttributes(uint64_t node_id, const FileInfo& file) {
  bool is_newer = false;
  UpdateFile(file.file_id, [&](File& open_file) {
    is_newer = open_file.Observe(GetContentState(file), count_rollbacks_());
  });
  Node& node = nodes_[node_id];
  node.attributes = ConvertToStat(file);
  if (is_newer) StartLockingProbes(file.file_id);
  return node;
}

struct stat KernelSizes::RepeatAttributes(uint64_t node_id) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  OfferCurrentSize(node);
  return node.attributes;
}

// A lookup whose attributes the kernel applies can wait for the read of the last page, which waits
// for another probe. A discarded one never waits, and its probe still reads the kernel's size.
struct stat KernelSizes::RepeatLookupAttributes(uint64_t node_id) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  const bool is_extended = OfferCurrentSize(node);
  // The lookup of a name that is not cached blocks all other probes.
  bool is_first_lookup = !std::exchange(node.has_probe_name, true);
  const auto entry = files_.find(node.attributes.st_ino);
  if (entry == files_.end()) return node.attributes;
  const File& file = entry->second;
  bool verifies_size = false;
  if (!is_extended) {
    // An outage can outlast the cached name.
    is_first_lookup |= node.lookup_sequence < file.extension_sequence;
    node.lookup_sequence = file.extension_sequence;
    verifies_size =
        file.suspension_count > 0 &&
        (!node.is_lookup_discarded || node.lockless_probe_count == kMaxSuspensionProbeCount);
  }
  node.is_lookup_discarded = is_first_lookup || verifies_size;
  if (node.is_lookup_discarded) InvalidateAttributes(device_, node_id);
  return node.attributes;
}

uint64_t KernelSizes::GetOfferedSize(uint64_t node_id) {
  const MutexLock lock(mutex_);
  return nodes_[node_id].attributes.st_size;
}

bool KernelSizes::OfferCurrentSize(Node& node) {
  const File* const file = FindFile(node.attributes.st_ino);
  if (file != nullptr) {
    node.attributes.st_size = static_cast<off_t>(file->GetSizeLimit(node));
    node.attributes.st_blocks = CountBlocks(file->GetExactSize());
  }
  const bool is_extended = file != nullptr && file->is_extended;
  node.AddPossibleSize(node.attributes.st_size, is_extended);
  return is_extended;
}

bool KernelSizes::TryCompleteSeek(const Seek& seek) {
  const MutexLock lock(mutex_);
  UpdateAttributes(seek.node_id, seek.file);
  return SendSeekReply(seek, /*extension_sequence=*/std::nullopt);
}

absl::Status KernelSizes::CompleteSeek(const Seek& seek, TimePoint deadline) {
  MutexLock lock(mutex_);
  for (; !is_cancelled_; change_.wait_for(lock, kLocklessProbeInterval)) {
    const File* const file = FindFile(seek.file.file_id);
    if (file == nullptr || !file->is_extended) {
      const uint64_t extension_sequence = file == nullptr ? 0 : file->extension_sequence;
      lock.unlock();
      RETURN_IF_ERROR(Synchronize(seek.file.file_id, /*skipped_node_id=*/0, deadline));
      lock.lock();
      if (SendSeekReply(seek, extension_sequence)) return absl::OkStatus();
    }
    if (TimePoint::clock::now() >= deadline || !probe_.IsMountReachable()) {
      return absl::DeadlineExceededError(absl::StrFormat(
          "the delegation of the file has not returned: file_id=%d", seek.file.file_id));
    }
  }
  return absl::CancelledError("the mount is ending");
}

// The reply is sent under the mutex, so that this process cannot extend the size meanwhile.
bool KernelSizes::SendSeekReply(const Seek& seek, std::optional<uint64_t> extension_sequence) {
  Node& node = nodes_[seek.node_id];
  if (OfferCurrentSize(node)) return false;
  const auto entry = files_.find(seek.file.file_id);
  if (entry == files_.end()) {
    seek.send_reply(node.attributes);
    return true;
  }
  File& file = entry->second;
  const bool has_exact_size = extension_sequence ? extension_sequence == file.extension_sequence
                                                 : HasCurrentSizes(file, /*skipped_node_id=*/0);
  if (!has_exact_size || file.NeedsExtension()) return false;
  // Applying a new time makes the caller wait for the pages that are being read. It would then read
  // the size too late.
  if (!seek.needs_mode) InvalidateAttributes(device_, seek.node_id);
  if (!watchdog_.BeginSeek(seek.node_id, seek.request_id, seek.thread_id, node.attributes))
    return false;
  seek.send_reply(node.attributes);
  watchdog_.EndSeek(seek.node_id);
  file.seek_time = TimePoint::clock::now();
  return true;
}

KernelSizes::LockedRequest KernelSizes::BeginLockedRequest(uint64_t node_id, bool is_truncation) {
  const MutexLock lock(mutex_);
  const auto counter = is_truncation ? &Node::truncation_count : &Node::locked_request_count;
  Node& locked_node = nodes_[node_id];
  if (locked_node.locked_request_count + locked_node.truncation_count == 0) {
    locked_node.lock_time = TimePoint::clock::now();
  }
  ++(locked_node.*counter);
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
  const File* const file = FindFile(node.attributes.st_ino);
  // An extension must not remove the condition of a write at the end of the file.
  if (file != nullptr && file->is_extended && offset == file->GetExactSize()) {
    node.max_exact_size = std::max(node.max_exact_size, offset + write_length);
    return SizeMatch::kPossible;
  }
  if (offset < node.guaranteed_size || offset > node.max_size) return SizeMatch::kNone;
  if (offset > node.max_exact_size && offset < node.min_extended_size) return SizeMatch::kNone;
  if (offset < node.min_size) return SizeMatch::kUnlikely;
  SizeMatch match = node.min_size == node.max_size ? SizeMatch::kExact : SizeMatch::kPossible;
  if (offset < node.verified_size && match == SizeMatch::kPossible) match = SizeMatch::kOutdated;
  if (offset >= node.min_extended_size) match = SizeMatch::kExtended;
  // The next part of an asynchronous write can precede the reply to this one.
  node.max_size = std::max(node.max_size, offset + write_length);
  if (match != SizeMatch::kExtended)
    node.max_exact_size = std::max(node.max_exact_size, offset + write_length);
  return match;
}

void KernelSizes::RecordRefusedWrite(uint64_t file_id, uint64_t node_id, uint64_t end_offset) {
  const MutexLock lock(mutex_);
  nodes_[node_id].refused_end_offset = end_offset;
  StartProbe(file_id, node_id, ProbeCall::kLockInode);
}

bool KernelSizes::IsAfterRefusedWrite(uint64_t node_id, uint64_t offset) {
  const MutexLock lock(mutex_);
  return nodes_[node_id].refused_end_offset == offset;
}

bool KernelSizes::RecordWriteReply(uint64_t node_id, uint64_t request_id, uint64_t end_offset,
                                   std::optional<SizeMatch> append_match) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  const File* const file = FindFile(node.attributes.st_ino);
  if (append_match == SizeMatch::kExtended) {
    // The kernel takes this size even if the extension has ended meanwhile.
    node.AddPossibleSize(end_offset, /*is_extended=*/true);
    return true;
  }
  // The kernel does not raise the size after an asynchronous write that began below an extended
  // one.
  const bool may_keep_size = request_id < node.extended_request_id && node.min_size < end_offset;
  if (may_keep_size) node.uncertain_sequence = ++sequence_;
  if (append_match == SizeMatch::kExact)
    node.guaranteed_size = std::max(node.guaranteed_size, end_offset);
  node.min_size = std::max(node.min_size, end_offset);
  node.max_size = std::max(node.max_size, end_offset);
  node.max_exact_size = std::max(node.max_exact_size, end_offset);
  change_.notify_all();
  return may_keep_size || (file != nullptr && file->is_extended);
}

void KernelSizes::RecordProbeOpen(uint64_t node_id) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  ++node.open_probe_count;
  node.has_exact_probe = node.min_extended_size == kUnbounded;
}

void KernelSizes::RecordProbeRelease(uint64_t node_id, uint64_t request_id) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  if (--node.open_probe_count == 0 && node.has_exact_probe) {
    node.extended_request_id = std::min(node.extended_request_id, request_id);
  }
}

void KernelSizes::RecordProbeLock(uint64_t node_id) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  node.min_size = std::max(node.min_size, node.verified_min_size);
  node.refused_end_offset = kUnbounded;
}

void KernelSizes::RecordKernelSize(uint64_t node_id, uint64_t size) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  File* const file = FindFile(node.attributes.st_ino);
  node.guaranteed_size = std::min(node.guaranteed_size, size);
  const bool is_lower = size < std::max(node.min_size, node.verified_min_size);
  node.verified_min_size = std::min(node.verified_min_size, size);
  if (file == nullptr || !is_lower) return;
  node.AddPossibleSize(size, /*is_extended=*/false);
  RecordSizeChange(*file);
}

uint64_t KernelSizes::GetVersion(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const File* const file = FindFile(file_id);
  return file == nullptr ? 0 : file->state.version;
}

uint64_t KernelSizes::GetExactSize(uint64_t file_id) {
  const MutexLock lock(mutex_);
  return files_.at(file_id).GetExactSize();
}

void KernelSizes::RecordPageRead(uint64_t file_id, uint64_t node_id, uint64_t offset,
                                 uint64_t length) {
  const MutexLock lock(mutex_);
  Node& node = nodes_[node_id];
  if (node.page_end < offset || node.page_end >= offset + length) return;
  node.page_end = node.recent_page_end = kUnbounded;
  UpdateWatchdog(files_.at(file_id));
}

PageEndResult KernelSizes::RecordPageEnd(uint64_t file_id, uint64_t node_id, uint64_t end_offset,
                                         uint64_t version, bool may_be_extended) {
  const MutexLock lock(mutex_);
  const File* const file = FindFile(file_id);
  if (file == nullptr) return PageEndResult::kRecorded;
  Node& node = nodes_[node_id];
  if (file->state.version > version && std::min(file->state.size, node.max_size) > end_offset) {
    return PageEndResult::kOutdated;
  }
  if (file->is_extended || (may_be_extended && file->MayHaveExtendedSize(node))) {
    return PageEndResult::kExtended;
  }
  // When the kernel takes a size, it clears the rest of the last page before it drops the pages.
  end_offset = std::min(end_offset, file->GetExactSize());
  node.page_end = std::min(node.page_end, end_offset);
  node.recent_page_end = std::min(node.recent_page_end, end_offset);
  node.page_end_sequence = ++sequence_;
  UpdateWatchdog(*file);
  return PageEndResult::kRecorded;
}

std::shared_ptr<void> KernelSizes::SuspendExtension(uint64_t file_id) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [](File& file) { ++file.suspension_count; });
  return {nullptr, [this, file_id](void* /*unused*/) {
            const MutexLock end_lock(mutex_);
            --files_.at(file_id).suspension_count;
          }};
}

// Synchronize() could deadlock: some kernels raise a size only after the pending reads of pages.
absl::Status KernelSizes::WaitForUnextendedSize(uint64_t file_id, uint64_t node_id,
                                                TimePoint deadline) {
  MutexLock lock(mutex_);
  const uint64_t start_sequence = ++sequence_;
  for (; !is_cancelled_; change_.wait_for(lock, kLocklessProbeInterval)) {
    const File* const file = FindFile(file_id);
    const Node& node = nodes_[node_id];
    if (file == nullptr || !file->MayHaveExtendedSize(node)) return absl::OkStatus();
    if (node.failure_sequence > start_sequence) return last_failure_;
    // The probe that drops all pages would wait for the caller's read.
    if (file->GetSizeLimit(node) < file->GetSize()) DropLastPages(file_id, *file);
    StartProbe(file_id, node_id, ProbeCall::kLockInode);
    // The reply to a truncation will have the current size.
    if (node.truncation_count > 0) return absl::OkStatus();
    StartProbe(file_id, node_id, ProbeCall::kLookUp);
    if (TimePoint::clock::now() >= deadline) {
      return absl::DeadlineExceededError("the kernel still has an extended size");
    }
  }
  return absl::CancelledError("the mount is ending");
}

bool KernelSizes::IsLimitedByPage(uint64_t node_id, const FileInfo& file) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end() || node->second.page_end >= file.size) return false;
  UpdateAttributes(node_id, file);
  return true;
}

void KernelSizes::AddPendingWrite(uint64_t file_id, std::optional<uint64_t> offset,
                                  uint64_t length) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [&](File& file) {
    file.pending_end = std::max(file.pending_end, offset.value_or(file.GetExactSize()) + length);
    if (!offset) file.unsubmitted_append_bytes += length;
  });
}

void KernelSizes::RecordSubmission(uint64_t file_id) {
  const MutexLock lock(mutex_);
  UpdateFile(file_id, [](File& file) {
    file.pending_end = file.GetExactSize();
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

void KernelSizes::CheckDelegation(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const File* const file = FindFile(file_id);
  if (file == nullptr || !file->has_failed_probe) return;
  StartLockingProbes(file_id);
  // A request can keep the lock of the inode until a probe has succeeded.
  for (const auto& [node_id, count] : file->descriptor_counts_by_node) {
    if (nodes_[node_id].locked_request_count > 0) StartProbe(file_id, node_id, ProbeCall::kLookUp);
  }
}

bool KernelSizes::NeedsExtension(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const File* const file = FindFile(file_id);
  return file != nullptr && file->NeedsExtension() && probe_.IsMountReachable();
}

bool KernelSizes::ShouldBlockAppends(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const File* const file = FindFile(file_id);
  return file != nullptr && file->appender_count > 0 && file->NeedsExtension() &&
         probe_.IsMountReachable();
}

bool KernelSizes::BeginAppendBlock(uint64_t file_id, uint64_t node_id) {
  const MutexLock lock(mutex_);
  bool is_new = false;
  UpdateFile(file_id, [&](File& file) {
    is_new = file.appender_count > 0 && file.NeedsExtension() &&
             file.blocked_node_ids.insert(node_id).second;
  });
  return is_new;
}

bool KernelSizes::MayBeAtEnd(uint64_t node_id, uint64_t offset) {
  const MutexLock lock(mutex_);
  return offset >= nodes_[node_id].min_size;
}

uint64_t KernelSizes::GetExtensionSequence(uint64_t file_id) {
  const MutexLock lock(mutex_);
  const File* const file = FindFile(file_id);
  return file == nullptr ? 0 : file->extension_sequence;
}

bool KernelSizes::HasRunningProbe(uint64_t node_id) {
  const MutexLock lock(mutex_);
  const Node& node = nodes_[node_id];
  return node.has_locking_probe || node.lockless_probe_count > 0 || node.has_page_probe;
}

bool KernelSizes::IsSynchronized(uint64_t file_id, uint64_t skipped_node_id) {
  const MutexLock lock(mutex_);
  const File* const file = FindFile(file_id);
  return file == nullptr || HasCurrentSizes(*file, skipped_node_id);
}

absl::Status KernelSizes::Synchronize(uint64_t file_id, uint64_t skipped_node_id,
                                      TimePoint deadline) {
  absl::Status status = WaitForProbes(file_id, skipped_node_id, deadline);
  if (!status.ok() && !absl::IsCancelled(status)) RecordProbeFailure(file_id);
  return status;
}

void KernelSizes::RecordProbeFailure(uint64_t file_id) {
  MutexLock lock(mutex_);
  File* const file = FindFile(file_id);
  // The kernel applies a change of this mount to the node through which it was made.
  if (file == nullptr || file->descriptor_counts_by_node.size() == 1) return;
  file->has_failed_probe = true;
  const TimePoint start_time = file->seek_time + kSeekCompletionDelay;
  while (TimePoint::clock::now() < start_time) change_.wait_until(lock, start_time);
  FindFile(file_id);
}

absl::Status KernelSizes::WaitForProbes(uint64_t file_id, uint64_t skipped_node_id,
                                        TimePoint deadline) {
  MutexLock lock(mutex_);
  const uint64_t start_sequence = ++sequence_;
  for (; !is_cancelled_; change_.wait_for(lock, kLocklessProbeInterval)) {
    const File* const file = FindFile(file_id);
    if (file == nullptr) return absl::OkStatus();
    bool is_complete = true;
    for (const auto& [node_id, count] : file->descriptor_counts_by_node) {
      const Node& node = nodes_[node_id];
      if (node_id == skipped_node_id || HasSize(node_id, *file)) continue;
      if (node.failure_sequence > start_sequence) return last_failure_;
      StartProbe(file_id, node_id, ProbeCall::kLockInode);
      // The reply to a truncation will have the current size.
      if (node.truncation_count > 0) continue;
      if (node.verified_sequence > std::max(start_sequence, file->extension_sequence)) continue;
      is_complete = false;
      // The holder of the lock can wait for another mount that waits for this one. It also proves
      // that the kernel has completed the earlier holders.
      if (node.locked_request_count > 0) StartProbe(file_id, node_id, ProbeCall::kLookUp);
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
  if (file.GetSize() != old_size) RecordSizeChange(file);
  UpdateExtension(file_id, file);
}

KernelSizes::File* KernelSizes::FindFile(uint64_t file_id) {
  File* result = nullptr;
  UpdateFile(file_id, [&](File& file) { result = &file; });
  return result;
}

void KernelSizes::UpdateExtension(uint64_t file_id, File& file) {
  bool needs_extension = file.NeedsExtension();
  if (!needs_extension) file.blocked_node_ids.clear();
  needs_extension &= file.suspension_count == 0;
  if (needs_extension == file.is_extended) return;
  const bool waits_for_pages = needs_extension && DropLastPages(file_id, file);
  if (needs_extension && file.appender_count > 0 && !LockNodes(file_id, file)) return;
  if (waits_for_pages) return;
  if (needs_extension && HasIncompleteSeek(file)) return;
  file.is_extended = needs_extension;
  file.extension_sequence = ++sequence_;
  if (needs_extension) {
    for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
      nodes_[node_id].AddPossibleSize(file.GetSize(), /*is_extended=*/true);
      RaiseKernelSize(device_, node_id, file.GetSize());
    }
  }
  RecordSizeChange(file);
  if (!needs_extension) StartLockingProbes(file_id);
}

bool KernelSizes::HasIncompleteSeek(const File& file) {
  return TimePoint::clock::now() < file.seek_time + kSeekCompletionDelay ||
         std::ranges::any_of(
             file.descriptor_counts_by_node,
             [this](const auto& entry) { return watchdog_.HasIncompleteSeek(entry.first); });
}

bool KernelSizes::DropLastPages(uint64_t file_id, const File& file) {
  bool has_last_page = false;
  for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
    Node& node = nodes_[node_id];
    if (node.page_end == kUnbounded) continue;
    has_last_page = true;
    if (node.invalidation_sequence > node.page_end_sequence) continue;
    if (invalidator_.StartInvalidation(node_id, node.page_end, /*length=*/1,
                                       std::bind_front(&KernelSizes::CompleteInvalidation, this,
                                                       file_id, node_id, ++sequence_))) {
      node.invalidation_sequence = sequence_;
    } else {
      StartPageProbe(file_id, node_id);
    }
  }
  return has_last_page;
}

void KernelSizes::CompleteInvalidation(uint64_t file_id, uint64_t node_id,
                                       uint64_t start_sequence) {
  const MutexLock lock(mutex_);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end() || node->second.page_end_sequence > start_sequence) return;
  node->second.page_end = node->second.recent_page_end = kUnbounded;
  if (const auto file = files_.find(file_id); file != files_.end()) UpdateWatchdog(file->second);
}

bool KernelSizes::LockNodes(uint64_t file_id, const File& file) {
  bool is_locked = true;
  for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
    if (file.blocked_node_ids.contains(node_id)) continue;
    StartProbe(file_id, node_id, ProbeCall::kHoldInode);
    const Node& node = nodes_[node_id];
    if (TimePoint::clock::now() >= node.locking_probe_time + kMaxProbeQueueTime &&
        (probe_.HasBacklog() || !probe_.IsDirectoryCached())) {
      continue;
    }
    is_locked &= node.locked_request_count + node.truncation_count > 0 &&
                 TimePoint::clock::now() >= node.lock_time + kMinBlockedRequestAge;
  }
  return is_locked || !probe_.IsMountReachable();
}

void KernelSizes::RecordSizeChange(File& file) {
  file.change_sequence = ++sequence_;
  change_.notify_all();
  UpdateWatchdog(file);
}

void KernelSizes::UpdateWatchdog(const File& file) {
  for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
    const uint64_t page_end = nodes_[node_id].page_end;
    watchdog_.SetNode(node_id, file.reader_count > 0 ? file.GetExactSize() + kExtensionBytes : 0,
                      page_end == kUnbounded ? std::nullopt : std::optional(page_end));
  }
}

void KernelSizes::ApplyWatchdogExtensions() {
  if (!watchdog_.TakeActivity()) return;
  for (auto& [file_id, file] : files_) {
    bool has_extension = false;
    for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
      const std::optional<uint64_t> size = watchdog_.TakeExtension(node_id);
      if (!size) continue;
      nodes_[node_id].AddPossibleSize(*size, /*is_extended=*/true);
      nodes_[node_id].verified_sequence = 0;
      has_extension = true;
    }
    if (!has_extension) continue;
    file.extension_sequence = ++sequence_;
    file.is_extended = file.NeedsExtension();
    RecordSizeChange(file);
    if (!file.is_extended) StartLockingProbes(file_id);
  }
}

bool KernelSizes::HasCurrentSizes(const File& file, uint64_t skipped_node_id) {
  bool has_current_sizes = true;
  for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
    has_current_sizes &= node_id == skipped_node_id || HasSize(node_id, file);
  }
  return has_current_sizes;
}

bool KernelSizes::HasSize(uint64_t node_id, const File& file) {
  const uint64_t size = file.GetSize();
  const Node& node = nodes_[node_id];
  // The range is empty before the first reply.
  return node.min_size >= size && node.max_size <= size &&
         node.verified_sequence >= node.uncertain_sequence && file.GetSizeLimit(node) == size;
}

void KernelSizes::StartLockingProbes(uint64_t file_id) {
  const File& file = files_.at(file_id);
  for (const auto& [node_id, count] : file.descriptor_counts_by_node) {
    if (!HasSize(node_id, file)) StartProbe(file_id, node_id, ProbeCall::kLockInode);
  }
}

void KernelSizes::StartProbe(uint64_t file_id, uint64_t node_id, ProbeCall call) {
  const bool locks_inode = call != ProbeCall::kLookUp;
  Node& node = nodes_[node_id];
  if (is_cancelled_) return;
  if (const File& file = files_.at(file_id); file.GetSizeLimit(node) < file.GetSize()) {
    StartPageProbe(file_id, node_id);
    if (call != ProbeCall::kHoldInode) return;
  }
  if (locks_inode) {
    if (std::exchange(node.has_locking_probe, true)) return;
    node.locking_probe_time = TimePoint::clock::now();
    // In an expiry, this probe keeps the lock or waits for a write that does.
    if (files_.at(file_id).appender_count > 0) call = ProbeCall::kHoldInode;
  } else {
    const TimePoint now = TimePoint::clock::now();
    const size_t max_count =
        files_.at(file_id).suspension_count > 0 ? kMaxSuspensionProbeCount : kMaxLocklessProbeCount;
    if (node.lockless_probe_count >= max_count ||
        (node.lockless_probe_count > 0 &&
         (now < node.lockless_probe_time + kLocklessProbeInterval || probe_.HasBacklog()))) {
      return;
    }
    ++node.lockless_probe_count;
    node.lockless_probe_time = now;
  }
  probe_.StartProbe(KernelProbe::GetNodePath(node_id), call,
                    std::bind_front(&KernelSizes::CompleteProbe, this, file_id, node_id,
                                    locks_inode, ++sequence_));
}

void KernelSizes::StartPageProbe(uint64_t file_id, uint64_t node_id) {
  Node& node = nodes_[node_id];
  if (is_cancelled_ || std::exchange(node.has_page_probe, true)) return;
  node.recent_page_end = kUnbounded;
  probe_.StartProbe(KernelProbe::GetNodePath(node_id), ProbeCall::kDropPages,
                    std::bind_front(&KernelSizes::CompletePageProbe, this, file_id, node_id));
}

void KernelSizes::CompletePageProbe(uint64_t file_id, uint64_t node_id,
                                    const absl::StatusOr<uint64_t>& result) {
  const MutexLock lock(mutex_);
  change_.notify_all();
  const auto entry = nodes_.find(node_id);
  if (entry == nodes_.end()) return;
  Node& node = entry->second;
  node.has_page_probe = false;
  // After a failure, a limit would stay until the file is closed.
  node.page_end = result.ok() ? node.recent_page_end : kUnbounded;
  if (!files_.contains(file_id)) return;
  UpdateWatchdog(files_.at(file_id));
  StartLockingProbes(file_id);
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
  // This thread has no descriptor of the device, and so must not begin an extension.
  ApplyWatchdogExtensions();
  if (!files_.contains(file_id)) return;
  File* const file = &files_.at(file_id);
  file->has_failed_probe = false;
  if (!file->is_extended && *size < node.min_extended_size) {
    node.unextended_sequence = std::max(node.unextended_sequence, start_sequence);
  }
  // Unlike the narrowing below, this needs no pause between the writes of this mount.
  if (locks_inode && !file->is_extended && start_sequence > file->extension_sequence &&
      *size < node.min_extended_size && node.min_extended_size != kUnbounded) {
    node.max_size = node.max_exact_size;
    node.min_extended_size = kUnbounded;
  }
  if (*size == file->GetSize() && start_sequence > file->extension_sequence) {
    node.verified_sequence = std::max(node.verified_sequence, start_sequence);
    node.verified_size = file->GetExactSize();
    if (file->change_sequence < start_sequence) node.verified_min_size = file->GetExactSize();
    // Without the lock, a write with an offset from the old size can still be on its way.
    if (locks_inode && file->change_sequence < start_sequence) {
      node.SetOnlySize(*size, file->is_extended);
    }
  }
  StartLockingProbes(file_id);
}

}  // namespace rackfs
