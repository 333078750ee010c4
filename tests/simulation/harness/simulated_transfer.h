#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "client/transfer/download.h"
#include "client/transfer/upload.h"

// The threads and local files of a transfer, replaced by coroutines and memory.

namespace rackfs {

// Runs a transfer on the runtime of `core`.
class SimulatedExecutor final : public TransferExecutor {
 public:
  explicit SimulatedExecutor(ClientCore& core) : core_(core) {}

  ClientCore& GetCore() override { return core_; }
  Task<> RunCleanup(Task<absl::Status> operation) override;
  Task<> RunWorkers(size_t max_count, std::function<Task<>()> run_worker) override;

 private:
  Task<absl::Status> SpawnTask(Task<absl::Status> task, std::shared_ptr<void> owner) override;
  std::shared_ptr<void> CreateOwner(std::shared_ptr<void> object) override { return object; }

  ClientCore& core_;
};

struct SimulatedSourceFile {
  Buffer content;
  // Must be incremented with every change of `content`.
  uint64_t change_count = 0;
};

// One opening of `file`, which must outlive it.
class SimulatedUploadSource final : public UploadSource {
 public:
  // Each read first awaits `delay_read` with its offset, unless that is empty.
  explicit SimulatedUploadSource(const SimulatedSourceFile& file,
                                 std::function<Task<>(uint64_t)> delay_read = {});

  Description GetDescription() const override { return description_; }
  absl::StatusOr<std::string> GetFingerprint() const override;
  Task<absl::StatusOr<Buffer>> ReadBytes(uint64_t offset, uint64_t length) override;

 private:
  const SimulatedSourceFile& file_;
  const std::function<Task<>(uint64_t)> delay_read_;
  const Description description_;
};

struct SimulatedDestination {
  std::string partial_content;
  bool is_locked = false;
  std::optional<std::string> published_content;
};

// One opening of the partial file of `destination`, which must outlive it.
class SimulatedPartialFile final : public PartialFile {
 public:
  explicit SimulatedPartialFile(SimulatedDestination& destination) : destination_(destination) {}
  SimulatedPartialFile(const SimulatedPartialFile&) = delete;
  SimulatedPartialFile& operator=(const SimulatedPartialFile&) = delete;
  ~SimulatedPartialFile() override;

  absl::StatusOr<uint64_t> OpenExclusively(const FileInfo& source) override;
  absl::StatusOr<Buffer> ReadBytes(uint64_t offset, uint64_t length) override;
  absl::Status WriteBytes(uint64_t offset, std::string_view bytes) override;
  absl::Status SetSize(uint64_t size) override;
  absl::Status PublishFile(const FileInfo& source) override;
  void RemoveFile() override { destination_.partial_content.clear(); }

 private:
  SimulatedDestination& destination_;
  bool holds_lock_ = false;
};

}  // namespace rackfs
