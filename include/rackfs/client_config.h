#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

namespace rackfs {

struct ClientConfig {
  // "HOST:PORT" of the masters. One reachable master is enough to find the leader.
  std::vector<std::string> masters;
  std::string access_key;
  std::string secret_key;
  // Refuses servers that do not encrypt.
  bool encryption = true;
  // The rack of this machine, if it is in one. Reads prefer replicas in that rack.
  std::string rack;
  // An operation fails after this long without progress.
  std::chrono::nanoseconds timeout = std::chrono::seconds(60);
  // One limit for the file data of all reads and writes, except AppendRecord() and WriteAt(), which
  // send theirs in one step. Zero is unlimited.
  uint64_t max_bytes_per_second = 0;
  // The most file data that the client buffers, at least 128 MiB. The part above 256 MiB, and at
  // most three quarters, is for transfers that are faster than one disk, which need about one
  // second of their rate.
  uint64_t memory_bytes = uint64_t{1} << 30;
  // If true, that part is shared with the other such clients of the process. Clear it for a copy
  // from one client to another, whose read-ahead would otherwise take the memory of its writes.
  bool shares_wide_memory = true;
  // If true, AppendRecord(), WriteAt(), a WriteFile() of up to 8 MiB and a read of up to 64 MiB are
  // refused at their start while their disks have too many such requests pending, and so is any
  // operation while this client has too many. Otherwise operations wait, and retry the refusals of
  // servers until their timeout, so the program must bound their number itself.
  bool fails_fast_on_overload = true;
};

// Reads a TOML file with the keys `masters`, `access_key`, `secret_key`, and optionally
// `encryption`, `rack` and `memory`. Returns InvalidArgument for an unknown key or an invalid
// value.
absl::StatusOr<ClientConfig> LoadClientConfig(const std::string& path);

}  // namespace rackfs
