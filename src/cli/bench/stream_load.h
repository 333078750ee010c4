#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "cli/bench/data_generator.h"
#include "cli/command.h"

namespace rackfs {

// A file of a benchmark. Its name and `generator` determine its content.
struct GeneratedFile {
  Buffer GenerateBytes(uint64_t offset, size_t length) const;
  // Returns DataLoss unless `bytes` are the content at `offset`.
  absl::Status VerifyBytes(uint64_t offset, std::string_view bytes) const;
  // Returns DataLoss unless `actual_size` is `size`.
  absl::Status VerifySize(uint64_t actual_size) const;

  const DataGenerator& generator;
  std::string name;
  uint64_t size;
};

// The blocking operations that the stream benchmark measures. A write returns once it is durable,
// and a read verifies every byte.
//
// Thread ownership: one thread at a time.
class StorageClient {
 public:
  virtual ~StorageClient() = default;

  // Creates `file`, or replaces it.
  virtual absl::Status WriteFile(const GeneratedFile& file) = 0;
  virtual absl::Status ReadFile(const GeneratedFile& file) = 0;
  virtual absl::Status StatFile(const GeneratedFile& file) = 0;

  // A client makes all of its calls of each of these methods for one file.
  virtual absl::Status AppendRange(const GeneratedFile& file, uint64_t offset, size_t length) = 0;
  virtual absl::Status ReadRange(const GeneratedFile& file, uint64_t offset, size_t length) = 0;
};

struct StorageSystem {
  std::function<absl::StatusOr<std::unique_ptr<StorageClient>>()> create_client;
  // Called before reads, if the servers keep file data in a cache.
  std::function<void()> evict_caches = [] {};
};

// Adds the options of the stream benchmark to `command`. The result runs the selected workloads in
// a closed loop and prints the report; call it from the action of `command`.
std::function<absl::Status(const StorageSystem&)> AddStreamOptions(Command& command);

}  // namespace rackfs
