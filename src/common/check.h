#pragma once

#include <source_location>

namespace rackfs {

// Logs the failed `condition` and aborts the process.
[[noreturn]] void FailCheck(const char* condition,
                            std::source_location location = std::source_location::current());

}  // namespace rackfs

// Asserts an internal invariant, also in release builds. Input must never be able to violate it.
#define RACKFS_CHECK(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::rackfs::FailCheck(#condition))
