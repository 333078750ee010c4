// Stores each record as an object of the RADOS pool "benchmark". It keeps no file metadata, which
// favors Ceph.

#include <rados/librados.h>

#include <atomic>
#include <future>
#include <random>
#include <vector>

#include "store.h"

namespace rackfs::main_job {
namespace {

constexpr uint64_t kObjectsInFlight = 16;

absl::Status ConvertResult(int result) {
  return absl::ErrnoToStatus(std::max(0, -result), "RADOS operation failed");
}

std::span<char> GetThreadBuffer() {
  thread_local std::vector<char> buffer(kRecordBytes);
  return buffer;
}

// Calls `transfer` with the offset of each record of `length` bytes.
absl::Status TransferRecords(uint64_t length, const std::function<int(uint64_t)>& transfer) {
  std::atomic<uint64_t> next_offset = 0;
  const auto run_worker = [&] {
    int result = 0;
    for (uint64_t offset = next_offset.fetch_add(kRecordBytes); result >= 0 && offset < length;
         offset = next_offset.fetch_add(kRecordBytes)) {
      result = transfer(offset);
    }
    return ConvertResult(result);
  };
  std::vector<std::future<absl::Status>> workers(
      std::min(kObjectsInFlight - 1, (length - 1) / kRecordBytes));
  for (auto& worker : workers) worker = std::async(std::launch::async, run_worker);
  absl::Status status = run_worker();
  for (auto& worker : workers) status.Update(worker.get());
  return status;
}

class RadosStore : public Store {
 public:
  explicit RadosStore(rados_ioctx_t pool) : pool_(pool) {}

  absl::Status WriteFile(const std::string& path, uint64_t size,
                         const DataSource& source) override {
    return WriteRange(path, 0, size, source);
  }

  absl::StatusOr<uint64_t> AppendRecord(const std::string& path, uint64_t size,
                                        const DataSource& source) override {
    const uint64_t offset = next_append_offset_.fetch_add(kRecordBytes);
    if (absl::Status status = WriteRange(path, offset, size, source); !status.ok()) return status;
    return offset;
  }

  absl::Status ReadRange(const std::string& path, uint64_t start, uint64_t length,
                         const DataSink& sink) override {
    return TransferRecords(length, [&](uint64_t offset) {
      const std::span<char> buffer = GetThreadBuffer();
      const int result = ReadObject(GetObjectName(path, start + offset), buffer);
      if (result > 0) sink(offset, {buffer.data(), static_cast<size_t>(result)});
      return result;
    });
  }

 private:
  static std::string GetObjectName(const std::string& path, uint64_t offset) {
    return path + "." + std::to_string(offset / kRecordBytes);
  }

  // Prefers a replica in the client's rack, as rackfs does. Returns the byte count or -errno.
  int ReadObject(const std::string& name, std::span<char> buffer) {
    size_t byte_count = 0;
    rados_read_op_t operation = rados_create_read_op();
    rados_read_op_read(operation, 0, buffer.size(), buffer.data(), &byte_count, nullptr);
    const int result =
        rados_read_op_operate(operation, pool_, name.c_str(), LIBRADOS_OPERATION_LOCALIZE_READS);
    rados_release_read_op(operation);
    return result < 0 ? result : static_cast<int>(byte_count);
  }

  absl::Status WriteRange(const std::string& path, uint64_t start, uint64_t length,
                          const DataSource& source) {
    return TransferRecords(length, [&](uint64_t offset) {
      const std::span<char> buffer =
          GetThreadBuffer().first(std::min(kRecordBytes, length - offset));
      source(offset, buffer);
      return rados_write_full(pool_, GetObjectName(path, start + offset).c_str(), buffer.data(),
                              buffer.size());
    });
  }

  rados_ioctx_t pool_;
  // Each store appends to its own sparse range of a file.
  std::atomic<uint64_t> next_append_offset_ = uint64_t{std::random_device()() | 1} << 39;
};

}  // namespace

// The connection stays open until the process exits.
absl::StatusOr<std::unique_ptr<Store>> OpenStore(const std::string& config_path) {
  rados_t cluster = nullptr;
  rados_ioctx_t pool = nullptr;
  int result = rados_create(&cluster, nullptr);
  if (result == 0) result = rados_conf_read_file(cluster, config_path.c_str());
  if (result == 0) result = rados_connect(cluster);
  if (result == 0) result = rados_ioctx_create(cluster, "benchmark", &pool);
  if (result != 0) return ConvertResult(result);
  return std::make_unique<RadosStore>(pool);
}

bool IsRefusal(const absl::Status& /*status*/) { return false; }

}  // namespace rackfs::main_job
