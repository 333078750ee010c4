#include "runtime/simulated/simulated_disk.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/status.h"
#include "runtime/simulated/simulated_runtime.h"

namespace rackfs {
namespace {

using NodePointer = SimulatedFileSystem::NodePointer;

constexpr Duration kStallPollInterval = 10ms;
// A forward gap up to this size needs no seek.
constexpr uint64_t kMaxSkippedBytes = 16 << 10;

}  // namespace

// Each operation takes effect when it completes, so killing a process cancels its pending ones.
class SimulatedDisk::FileHandle final : public File,
                                        public std::enable_shared_from_this<FileHandle> {
 public:
  FileHandle(SimulatedDisk& disk, SimulatedRuntime& runtime, std::string path, NodePointer node,
             OpenOptions options)
      : disk_(disk),
        runtime_(runtime),
        path_(std::move(path)),
        node_(std::move(node)),
        options_(options) {}

  Task<absl::StatusOr<Buffer>> Read(uint64_t offset, size_t length) override {
    const auto self = shared_from_this();
    CO_RETURN_IF_ERROR(ValidateAlignment(offset, length));
    disk_.SeekToRange(node_.get(), offset, length);
    CO_RETURN_IF_ERROR(co_await AccessDevice(std::min<uint64_t>(length, node_->inode.GetSize())));
    if (const SimulatedInode::Faults faults = node_->inode.GetFaults();
        faults.unreadable_offset && offset < *faults.unreadable_offset + faults.unreadable_length &&
        *faults.unreadable_offset < offset + length) {
      co_await runtime_.Sleep(faults.failure_delay);
      co_return MakeSimulatedDiskError(EIO, path_);
    }
    Buffer bytes = node_->inode.Read(offset, length, options_.use_direct_io);
    disk_.counters_.read_bytes += bytes.size();
    co_return bytes;
  }

  Task<absl::Status> Write(uint64_t offset, std::vector<Buffer> parts) override {
    const auto self = shared_from_this();
    size_t length = 0;
    for (const Buffer& part : parts) length += part.size();
    CO_RETURN_IF_ERROR(ValidateAlignment(offset, length));
    disk_.SeekToRange(node_.get(), offset, length);
    CO_RETURN_IF_ERROR(co_await AccessDevice(length));
    CO_RETURN_IF_ERROR(ValidateModification(offset + length));
    if (const std::optional<uint64_t> unwritable_offset =
            node_->inode.GetFaults().unwritable_offset;
        unwritable_offset && offset <= *unwritable_offset && *unwritable_offset < offset + length) {
      co_return MakeSimulatedDiskError(EIO, path_);
    }
    if (length > 0 && offset + length > node_->inode.GetSize()) {
      disk_.file_system_.ResizeFile(*node_, offset + length);
    }
    node_->inode.Write(offset, parts, options_.use_direct_io);
    if (const std::optional<std::string>& prefix = disk_.conditions_.corrupted_path_prefix;
        prefix && path_.starts_with(*prefix)) {
      // The file may have been removed.
      disk_.FlipBit(path_, offset + length / 2).IgnoreError();
    }
    disk_.counters_.written_bytes += length;
    co_return absl::OkStatus();
  }

  Task<absl::Status> Sync() override {
    const auto self = shared_from_this();
    const uint64_t change_count = node_->inode.GetChangeCount();
    disk_.SeekToRange(nullptr, 0, 0);
    absl::Status status =
        co_await disk_.PerformOperation(runtime_, path_, disk_.conditions_.sync_latency);
    if (disk_.conditions_.failing_sync_count > 0) {
      --disk_.conditions_.failing_sync_count;
      status = MakeSimulatedDiskError(EIO, path_);
    }
    if (!status.ok()) {
      node_->inode.FailSync(change_count);
      co_return status;
    }
    node_->inode.CompleteSync(change_count);
    ++disk_.counters_.sync_count;
    if (options_.requires_link && disk_.file_system_.FindFile(path_).value_or(nullptr) != node_) {
      co_return MakeSimulatedDiskError(ENOENT, path_);
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> Truncate(uint64_t size) override {
    const auto self = shared_from_this();
    CO_RETURN_IF_ERROR(co_await AccessDevice(0));
    // A hole needs no space.
    CO_RETURN_IF_ERROR(ValidateModification(std::min(size, node_->inode.GetSize())));
    disk_.file_system_.ResizeFile(*node_, size);
    node_->preallocated_end = 0;
    co_return absl::OkStatus();
  }

  Task<absl::Status> Preallocate(uint64_t offset, uint64_t length) override {
    const auto self = shared_from_this();
    CO_RETURN_IF_ERROR(co_await AccessDevice(0));
    CO_RETURN_IF_ERROR(ValidateModification(offset + length));
    node_->preallocated_end = std::max(node_->preallocated_end, offset + length);
    co_return absl::OkStatus();
  }

  Task<absl::StatusOr<uint64_t>> GetSize() override {
    const auto self = shared_from_this();
    CO_RETURN_IF_ERROR(co_await AccessDevice(0));
    co_return node_->inode.GetSize();
  }

 private:
  Task<absl::Status> AccessDevice(size_t byte_count) {
    return disk_.PerformOperation(runtime_, path_, disk_.conditions_.access_latency, byte_count);
  }

  absl::Status ValidateAlignment(uint64_t offset, size_t length) const {
    if (!options_.use_direct_io || (offset | length) % Buffer::kAlignment == 0) {
      return absl::OkStatus();
    }
    return AddContext(MakeSimulatedDiskError(EINVAL, path_),
                      absl::StrFormat("unaligned direct I/O: offset=%d length=%d", offset, length));
  }

  // Checks that the file is writable and can grow to `end_offset`.
  absl::Status ValidateModification(uint64_t end_offset) const {
    if (options_.mode == OpenMode::kReadOnly) return MakeSimulatedDiskError(EBADF, path_);
    if (disk_.conditions_.is_read_only) return MakeSimulatedDiskError(EROFS, path_);
    if (end_offset > node_->inode.GetSize() + disk_.GetAvailableBytes()) {
      return MakeSimulatedDiskError(ENOSPC, path_);
    }
    return absl::OkStatus();
  }

  SimulatedDisk& disk_;
  SimulatedRuntime& runtime_;
  std::string path_;
  NodePointer node_;
  OpenOptions options_;
  std::shared_ptr<void> descriptor_token_ = disk_.descriptor_token_;
};

class SimulatedDisk::DiskHandle final : public Disk {
 public:
  DiskHandle(SimulatedDisk& disk, SimulatedRuntime& runtime)
      : disk_(disk), runtime_(runtime), file_system_(disk.file_system_) {}

  Task<absl::StatusOr<std::shared_ptr<File>>> OpenFile(std::string path,
                                                       OpenOptions options) override {
    CO_RETURN_IF_ERROR(co_await AccessDevice(path));
    if (options.mode != OpenMode::kReadOnly) CO_RETURN_IF_ERROR(CheckWritable(path));
    if (std::cmp_greater(disk_.descriptor_token_.use_count(), disk_.conditions_.descriptor_limit)) {
      co_return MakeSimulatedDiskError(EMFILE, path);
    }
    absl::StatusOr<NodePointer> node = file_system_.FindFile(path);
    if (node.ok() && (*node)->inode.GetFaults().is_unopenable) {
      co_return MakeSimulatedDiskError(EBADMSG, path);
    }
    if (options.mode == OpenMode::kCreateOrTruncate && node.ok()) {
      file_system_.ResizeFile(**node, 0);
    } else if (options.mode == OpenMode::kCreateNew && node.ok()) {
      co_return MakeSimulatedDiskError(EEXIST, path);
    } else if (options.mode == OpenMode::kCreateNew ||
               options.mode == OpenMode::kCreateOrTruncate) {
      node = CreateNode(path, /*is_directory=*/false);
    }
    CO_RETURN_IF_ERROR(node.status());
    co_return std::make_shared<FileHandle>(disk_, runtime_, path, *std::move(node), options);
  }

  Task<absl::Status> CreateDirectory(std::string path) override {
    CO_RETURN_IF_ERROR(co_await AccessDevice(path));
    if (file_system_.FindDirectory(path).ok()) co_return absl::OkStatus();
    CO_RETURN_IF_ERROR(CheckWritable(path));
    co_return CreateNode(path, /*is_directory=*/true).status();
  }

  Task<absl::Status> SyncDirectory(std::string path) override {
    const absl::StatusOr<NodePointer> directory = file_system_.FindDirectory(path);
    const uint64_t change_count =
        directory.ok() ? SimulatedFileSystem::GetChangeCount(**directory) : 0;
    CO_RETURN_IF_ERROR(
        co_await disk_.PerformOperation(runtime_, path, disk_.conditions_.sync_latency));
    CO_RETURN_IF_ERROR(directory.status());
    SimulatedFileSystem::CompleteDirectorySync(**directory, change_count);
    ++disk_.counters_.sync_count;
    co_return absl::OkStatus();
  }

  Task<absl::StatusOr<std::vector<DirectoryEntry>>> ListDirectory(std::string path) override {
    CO_RETURN_IF_ERROR(co_await AccessDevice(path));
    CO_ASSIGN_OR_RETURN(const NodePointer directory, file_system_.FindDirectory(path));
    std::vector<DirectoryEntry> entries;
    entries.reserve(directory->entries.size());
    for (const auto& [name, node] : directory->entries) {
      entries.push_back({name, node->is_directory});
    }
    co_return entries;
  }

  Task<absl::Status> RenameFile(std::string source, std::string destination) override {
    CO_RETURN_IF_ERROR(co_await AccessDevice(source));
    CO_RETURN_IF_ERROR(CheckWritable(source));
    if (disk_.conditions_.has_full_directories) co_return MakeSimulatedDiskError(ENOSPC, source);
    co_return file_system_.RenameFile(source, destination);
  }

  Task<absl::Status> RemoveFile(std::string path) override {
    CO_RETURN_IF_ERROR(co_await AccessDevice(path));
    CO_RETURN_IF_ERROR(CheckWritable(path));
    co_return file_system_.RemoveFile(path);
  }

  Task<absl::StatusOr<DiskSpace>> GetSpace() override {
    const std::string root_path = ".";
    CO_RETURN_IF_ERROR(co_await AccessDevice(root_path));
    co_return DiskSpace{disk_.conditions_.capacity_bytes, disk_.GetAvailableBytes()};
  }

 private:
  Task<absl::Status> AccessDevice(const std::string& path) {
    return disk_.PerformOperation(runtime_, path, disk_.conditions_.access_latency);
  }

  absl::Status CheckWritable(const std::string& path) const {
    return disk_.conditions_.is_read_only ? MakeSimulatedDiskError(EROFS, path) : absl::OkStatus();
  }

  absl::StatusOr<NodePointer> CreateNode(const std::string& path, bool is_directory) {
    if (disk_.GetAvailableBytes() == 0) return MakeSimulatedDiskError(ENOSPC, path);
    return file_system_.CreateNode(path, is_directory);
  }

  SimulatedDisk& disk_;
  SimulatedRuntime& runtime_;
  SimulatedFileSystem& file_system_;
};

std::vector<std::string> SimulatedDisk::ListFiles() const {
  std::vector<std::string> paths;
  for (const auto& [path, node] : file_system_.ListFiles()) paths.push_back(path);
  return paths;
}

absl::StatusOr<std::string> SimulatedDisk::ReadFile(const std::string& path) const {
  ASSIGN_OR_RETURN(const NodePointer node, file_system_.FindFile(path));
  return std::string(node->inode.Read(0, node->inode.GetSize(), /*is_direct=*/true).GetView());
}

absl::Status SimulatedDisk::OverwriteBytes(const std::string& path, uint64_t offset,
                                           std::string_view bytes) {
  ASSIGN_OR_RETURN(const NodePointer node, file_system_.FindFile(path));
  node->inode.OverwriteBytes(offset, bytes);
  return absl::OkStatus();
}

absl::Status SimulatedDisk::FlipBit(const std::string& path, uint64_t offset) {
  ASSIGN_OR_RETURN(const NodePointer node, file_system_.FindFile(path));
  std::string byte(node->inode.Read(offset, 1, /*is_direct=*/true).GetView());
  if (!byte.empty()) events_.GetRandom().FlipBit(byte);
  node->inode.OverwriteBytes(offset, byte);
  return absl::OkStatus();
}

absl::Status SimulatedDisk::TruncateFile(const std::string& path, uint64_t size) {
  ASSIGN_OR_RETURN(const NodePointer node, file_system_.FindFile(path));
  file_system_.ResizeFile(*node, size);
  node->inode.CompleteSync(node->inode.GetChangeCount());
  return absl::OkStatus();
}

absl::Status SimulatedDisk::SetFileFaults(const std::string& path, SimulatedInode::Faults faults) {
  ASSIGN_OR_RETURN(const NodePointer node, file_system_.FindFile(path));
  node->inode.GetFaults() = faults;
  return absl::OkStatus();
}

void SimulatedDisk::SetTrigger(uint64_t operation_count, EventQueue::Callback callback) {
  operations_until_trigger_ = operation_count;
  trigger_ = std::move(callback);
}

void SimulatedDisk::EvictCache() {
  for (const auto& [path, node] : file_system_.ListFiles()) node->inode.EvictCache();
}

SimulatedDisk::Image SimulatedDisk::SaveImage() const {
  return std::make_shared<SimulatedFileSystem>(file_system_.CopyDurableState());
}

void SimulatedDisk::RestoreImage(const Image& image) {
  RACKFS_CHECK(!IsLocked());
  file_system_ = image->CopyDurableState();
}

void SimulatedDisk::Wipe() {
  RestoreImage(std::make_shared<SimulatedFileSystem>(events_.GetRandom().GetBits()));
}

absl::StatusOr<std::shared_ptr<Disk>> SimulatedDisk::Open(SimulatedRuntime& runtime) {
  if (IsLocked())
    return absl::FailedPreconditionError("the directory is locked by another process");
  auto handle = std::make_shared<DiskHandle>(*this, runtime);
  lock_holder_ = handle;
  lock_holder_runtime_ = &runtime;
  return handle;
}

void SimulatedDisk::CutPower() {
  const double drawn_probability = events_.GetRandom().ChooseValue({0.0, 0.5, 0.5, 0.9});
  file_system_.CutPower(conditions_.survival_probability.value_or(drawn_probability));
  busy_until_ = events_.GetTime();
}

bool SimulatedDisk::IsLocked() const {
  return !lock_holder_.expired() && lock_holder_runtime_->IsRunning();
}

Task<absl::Status> SimulatedDisk::PerformOperation(SimulatedRuntime& runtime,
                                                   const std::string& path, Duration latency,
                                                   size_t byte_count) {
  const Duration transfer_time(byte_count * std::nano::den / conditions_.bytes_per_second);
  busy_until_ =
      std::max(busy_until_, events_.GetTime()) + transfer_time * conditions_.slowdown_factor;
  if (trigger_ && --operations_until_trigger_ == 0) {
    events_.ScheduleAfter(events_.GetRandom().GetDuration(0s, 2 * latency),
                          std::exchange(trigger_, nullptr));
  }
  const TimePoint end_time = busy_until_ + runtime.AddJitter(latency * conditions_.slowdown_factor);
  if (conditions_.slowdown_factor > 1) slowed_until_ = std::max(slowed_until_, end_time);
  co_await runtime.SleepUntil(end_time);
  while (conditions_.is_stalled) co_await runtime.Sleep(kStallPollInterval);
  events_.AddToTrace(byte_count);
  if (events_.GetRandom().DrawBernoulli(conditions_.error_probability)) {
    co_return MakeSimulatedDiskError(conditions_.error_number, path);
  }
  co_return absl::OkStatus();
}

void SimulatedDisk::SeekToRange(const void* file, uint64_t offset, uint64_t length) {
  if (file == nullptr || file != head_file_ || offset - head_offset_ > kMaxSkippedBytes) {
    busy_until_ = std::max(busy_until_, events_.GetTime()) + conditions_.seek_time;
  }
  head_file_ = file;
  head_offset_ = offset + length;
}

uint64_t SimulatedDisk::GetPreallocatedBytes() const {
  uint64_t bytes = 0;
  for (const auto& [path, node] : file_system_.ListFiles()) {
    bytes += node->preallocated_end - std::min(node->preallocated_end, node->inode.GetSize());
  }
  return bytes;
}

uint64_t SimulatedDisk::GetAvailableBytes() const {
  if (conditions_.is_full) return 0;
  return conditions_.capacity_bytes -
         std::min(conditions_.capacity_bytes, GetUsedBytes() + conditions_.foreign_bytes);
}

}  // namespace rackfs
