#include "simulation/harness/simulated_transfer.h"

#include <algorithm>
#include <utility>

#include "runtime/synchronization.h"

namespace rackfs {
namespace {

Task<absl::Status> RunWithOwner([[maybe_unused]] std::shared_ptr<void> owner,
                                Task<absl::Status> task) {
  // A local is destroyed before the parameters, so the task never outlives `owner`.
  Task<absl::Status> running_task = std::move(task);
  co_return co_await running_task;
}

Task<absl::Status> WaitForStatus(Promise<absl::Status> promise) {
  // NOLINTNEXTLINE(bugprone-unchecked-optional-access): the wait has no deadline.
  co_return *co_await promise.TakeValue();
}

}  // namespace

Task<> SimulatedExecutor::RunCleanup(Task<absl::Status> operation) {
  (co_await operation).IgnoreError();
}

Task<> SimulatedExecutor::RunWorkers(size_t max_count, std::function<Task<>()> run_worker) {
  TaskGroup workers(core_.GetRuntime());
  for (size_t index = 0; index < max_count; ++index) workers.Spawn(run_worker());
  co_await workers.Join();
}

Task<absl::Status> SimulatedExecutor::SpawnTask(Task<absl::Status> task,
                                                std::shared_ptr<void> owner) {
  return WaitForStatus(
      StartTask(core_.GetRuntime(), RunWithOwner(std::move(owner), std::move(task))));
}

SimulatedUploadSource::SimulatedUploadSource(const SimulatedSourceFile& file,
                                             std::function<Task<>(uint64_t)> delay_read)
    : file_(file),
      delay_read_(std::move(delay_read)),
      description_{"source", file.content.size(), std::to_string(file.change_count)} {}

absl::StatusOr<std::string> SimulatedUploadSource::GetFingerprint() const {
  return std::to_string(file_.change_count);
}

Task<absl::StatusOr<Buffer>> SimulatedUploadSource::ReadBytes(uint64_t offset, uint64_t length) {
  if (delay_read_) co_await delay_read_(offset);
  const uint64_t size = file_.content.size();
  offset = std::min(offset, size);
  co_return file_.content.Slice(offset, std::min(length, size - offset));
}

SimulatedPartialFile::~SimulatedPartialFile() {
  if (holds_lock_) destination_.is_locked = false;
}

absl::StatusOr<uint64_t> SimulatedPartialFile::OpenExclusively(const FileInfo& /*source*/) {
  if (destination_.is_locked) return absl::FailedPreconditionError("the partial file is locked");
  destination_.is_locked = holds_lock_ = true;
  return destination_.partial_content.size();
}

absl::StatusOr<Buffer> SimulatedPartialFile::ReadBytes(uint64_t offset, uint64_t length) {
  return Buffer::CopyFrom(std::string_view(destination_.partial_content).substr(offset, length));
}

absl::Status SimulatedPartialFile::WriteBytes(uint64_t offset, std::string_view bytes) {
  std::string& content = destination_.partial_content;
  content.resize(std::max(content.size(), offset + bytes.size()));
  content.replace(offset, bytes.size(), bytes);
  return absl::OkStatus();
}

absl::Status SimulatedPartialFile::SetSize(uint64_t size) {
  destination_.partial_content.resize(size);
  return absl::OkStatus();
}

absl::Status SimulatedPartialFile::PublishFile(const FileInfo& /*source*/) {
  destination_.published_content = std::exchange(destination_.partial_content, {});
  return absl::OkStatus();
}

}  // namespace rackfs
