#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <gtest/gtest.h>

#include "common/status.h"

namespace rackfs {

inline absl::Status GetStatus(const absl::Status& status) { return status; }

template <typename T>
absl::Status GetStatus(const absl::StatusOr<T>& result) {
  return result.status();
}

}  // namespace rackfs

// Assertions on absl::Status and absl::StatusOr, for tests only.
#define EXPECT_OK(...) EXPECT_EQ(::rackfs::GetStatus(__VA_ARGS__), ::absl::OkStatus())
#define ASSERT_OK(...) ASSERT_EQ(::rackfs::GetStatus(__VA_ARGS__), ::absl::OkStatus())
#define ASSERT_OK_AND_ASSIGN(target, ...)                     \
  auto RACKFS_CONCATENATE(result_, __LINE__) = (__VA_ARGS__); \
  ASSERT_OK(RACKFS_CONCATENATE(result_, __LINE__));           \
  target = *std::move(RACKFS_CONCATENATE(result_, __LINE__))
