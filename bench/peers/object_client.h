#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "cli/bench/stream_load.h"
#include "common/constants.h"

namespace rackfs {

// Stripes each file over objects of kObjectBytes. Subclasses must be thread-safe.
class ObjectClient : public StorageClient {
 public:
  static constexpr uint64_t kObjectBytes = 4 * kMiB;

  explicit ObjectClient(size_t queue_depth) : queue_depth_(queue_depth) {}

  absl::Status WriteFile(const GeneratedFile& file) override {
    return TransferObjects(file, &ObjectClient::WriteObject);
  }

  absl::Status ReadFile(const GeneratedFile& file) override {
    return TransferObjects(file, &ObjectClient::ReadRange);
  }

 protected:
  static std::string GetObjectName(const GeneratedFile& file, uint64_t offset) {
    return file.name + "." + std::to_string(offset / kObjectBytes);
  }

  virtual absl::Status WriteObject(const GeneratedFile& file, uint64_t offset, size_t length) = 0;

 private:
  template <typename Method>
  absl::Status TransferObjects(const GeneratedFile& file, Method transfer_object) {
    if (file.size <= kObjectBytes) return (this->*transfer_object)(file, 0, file.size);
    std::atomic<uint64_t> next_offset = 0;
    std::vector<absl::Status> statuses(queue_depth_);
    std::vector<std::jthread> threads(queue_depth_);
    for (size_t index = 0; index < queue_depth_; ++index) {
      threads[index] = std::jthread([&, &status = statuses[index]] {
        for (uint64_t offset = next_offset.fetch_add(kObjectBytes);
             status.ok() && offset < file.size; offset = next_offset.fetch_add(kObjectBytes)) {
          status =
              (this->*transfer_object)(file, offset, std::min(kObjectBytes, file.size - offset));
        }
      });
    }
    threads.clear();
    const auto failure = std::ranges::find_if_not(statuses, &absl::Status::ok);
    return failure == statuses.end() ? absl::OkStatus() : *failure;
  }

  const size_t queue_depth_;
};

}  // namespace rackfs
