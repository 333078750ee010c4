#pragma once

#include <cstdint>
#include <cstdlib>

namespace rackfs {

// Returns the integer in the environment variable `name`, which selects a design under test.
inline uint64_t GetExperiment(const char* name, uint64_t default_value = 0) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::strtoull(value, nullptr, 10);
}

inline const uint64_t kChecksumBytes = GetExperiment("X_BLOCK_KIB", 64) * 1024;
inline const bool kSkipsZeroFill = GetExperiment("X_NO_ZERO_FILL") != 0;
inline const bool kSkipsEarlyIndex = GetExperiment("X_NO_EARLY_INDEX") != 0;
inline const bool kSkipsVerification = GetExperiment("X_NO_VERIFY") != 0;
inline const bool kMapsReads = GetExperiment("X_MMAP") != 0;
inline const bool kUsesDsync = GetExperiment("X_DSYNC") != 0;
inline const uint64_t kSpareCount = GetExperiment("X_SPARE_COUNT");
inline const uint64_t kSpareMiB = GetExperiment("X_SPARE_MIB", 1);

}  // namespace rackfs
