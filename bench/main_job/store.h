#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

namespace rackfs::main_job {

// The size of each read and append, and of each object of a system that stores objects.
inline constexpr uint64_t kRecordBytes = 4 << 20;

// Offsets are relative to the start of the operation. Both functions are thread-safe.
using DataSource = std::function<void(uint64_t offset, std::span<char> output)>;
using DataSink = std::function<void(uint64_t offset, std::string_view bytes)>;

// One team's connection to the system under test. A write returns once it is durable.
//
// Thread ownership: thread-safe. Every method blocks.
class Store {
 public:
  virtual ~Store() = default;

  virtual absl::Status WriteFile(const std::string& path, uint64_t size,
                                 const DataSource& source) = 0;

  // Appends `size` bytes, at most kRecordBytes, and returns their offset.
  virtual absl::StatusOr<uint64_t> AppendRecord(const std::string& path, uint64_t size,
                                                const DataSource& source) = 0;

  // `offset` and `length` are multiples of kRecordBytes.
  virtual absl::Status ReadRange(const std::string& path, uint64_t offset, uint64_t length,
                                 const DataSink& sink) = 0;
};

// These functions are defined by rackfs_store.cc or rados_store.cc.
absl::StatusOr<std::unique_ptr<Store>> OpenStore(const std::string& config_path);
// Returns whether the operation that failed with `status` had no effect and may be repeated.
bool IsRefusal(const absl::Status& status);

}  // namespace rackfs::main_job
