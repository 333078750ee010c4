#pragma once

#include <cstdint>

namespace rackfs::metadata {

// An amount of namespace, or a change of one. Bytes are file sizes, so holes and shared data count.
struct Usage {
  int64_t GetEntryCount() const { return file_count + directory_count; }

  Usage operator+(const Usage& other) const {
    return {byte_count + other.byte_count, file_count + other.file_count,
            directory_count + other.directory_count, memory_bytes + other.memory_bytes};
  }
  Usage operator-() const { return {-byte_count, -file_count, -directory_count, -memory_bytes}; }
  Usage operator-(const Usage& other) const { return *this + -other; }
  Usage& operator+=(const Usage& other) { return *this = *this + other; }
  bool operator==(const Usage&) const = default;

  int64_t byte_count = 0;
  int64_t file_count = 0;
  int64_t directory_count = 0;
  // The memory of the inodes, as in MemoryLedger. The result of a command must not depend on it.
  int64_t memory_bytes = 0;
};

}  // namespace rackfs::metadata
