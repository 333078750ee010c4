#pragma once

#include <cstdint>
#include <string>

#include <absl/strings/str_format.h>

#include "common/constants.h"
#include "common/identifiers.h"
#include "runtime/network.h"

namespace rackfs::scale {

inline constexpr uint32_t kChunkBytes = 256 * kMiB;
inline constexpr uint64_t kDiskBytes = 16'000'000'000'000;
inline constexpr uint64_t kFilesPerDirectory = 1000;

// The names and ids of a generated cluster, which the generator, the modelled chunkservers and the
// clients derive independently. Indexes start at zero. Each server has one disk, and file `f` of
// the cluster consists of the full chunks from slot `f * chunks_per_file` on.
struct SyntheticLayout {
  uint64_t GetServerCount() const { return rack_count * servers_per_rack; }
  uint64_t GetFileCount() const { return team_count * files_per_team; }
  uint64_t GetChunkCount() const { return GetFileCount() * chunks_per_file; }
  uint64_t GetFileBytes() const { return chunks_per_file * kChunkBytes; }
  uint64_t GetRackIndex(uint64_t server_index) const { return server_index / servers_per_rack; }

  std::string GetRackName(uint64_t server_index) const {
    return absl::StrFormat("rack%d", GetRackIndex(server_index));
  }

  // Each server has its own loopback address in 127.1.0.0/16.
  Address GetServerAddress(uint64_t server_index) const {
    return absl::StrFormat("127.1.%d.%d:%d", server_index / 250, server_index % 250 + 1, port);
  }

  uint64_t rack_count = 0;
  uint64_t servers_per_rack = 0;
  uint64_t team_count = 0;
  uint64_t files_per_team = 0;
  uint64_t chunks_per_file = 0;
  uint64_t port = 0;
};

inline constexpr const char* kDiskPath = "/data";

inline std::string FormatServerName(uint64_t index) { return absl::StrFormat("server%d", index); }
inline DiskId GetSyntheticDiskId(uint64_t server_index) { return server_index + 1; }
inline ChunkId GetSyntheticChunkId(uint64_t slot) { return slot << 32 | 1; }
inline TeamId GetSyntheticTeamId(uint64_t team_index) { return team_index + 1; }
inline uint64_t GetSyntheticKeyId(uint64_t team_index) { return team_index + 2; }

// Names of one kind have equal lengths. `file_index` is relative to the team.
inline std::string FormatTeamName(uint64_t index) { return absl::StrFormat("team%05d", index); }
inline std::string FormatDirectoryName(uint64_t file_index) {
  return absl::StrFormat("project%06d", file_index / kFilesPerDirectory);
}
inline std::string FormatFileName(uint64_t file_index) {
  return absl::StrFormat("capture-%09d.mxf", file_index);
}

}  // namespace rackfs::scale
