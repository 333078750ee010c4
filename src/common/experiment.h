#pragma once

#include <cstdint>
#include <cstdlib>

namespace rackfs {

// Returns the integer in the environment variable `name`, which selects a design under test.
inline uint64_t GetExperiment(const char* name, uint64_t default_value = 0) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::strtoull(value, nullptr, 10);
}

}  // namespace rackfs
