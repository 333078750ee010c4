#pragma once

#include <vector>

#include "common/testing.h"
#include "runtime/synchronization.h"
#include "simulation/harness/simulated_cluster.h"

namespace rackfs {

// Writes `file_count` files with `data` concurrently. Returns the bytes that the client has sent on
// `interface`, relative to the bytes of the files.
inline double MeasureSentByteRatio(const ClientNode& client, const NetworkInterface& interface,
                                   int file_count, const Buffer& data) {
  std::vector<Promise<absl::StatusOr<FileInfo>>> results;
  results.reserve(file_count);
  for (int index = 0; index < file_count; ++index) {
    results.push_back(
        StartTask(client.process->GetRuntime(),
                  client.core->WriteFile({.path = absl::StrFormat("/file%d", index)}, data)));
  }
  for (const auto& result : results) EXPECT_OK(client.RunTask(result.TakeValue()).value());
  return static_cast<double>(interface.egress.transferred_bytes) /
         static_cast<double>(file_count * data.size());
}

}  // namespace rackfs
