// libFuzzer target for the snapshot parser. Configure with -DRACKFS_BUILD_FUZZERS=ON.

#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "common/crc32c.h"
#include "paxos/storage/snapshot_format.h"

namespace rackfs::paxos {
namespace {

// Mutations almost never produce a valid checksum, so each input also runs with corrected ones.
std::string CorrectChecksums(std::string bytes) {
  constexpr size_t kFrameHeaderBytes = 9;
  for (size_t offset = 0; offset + kFrameHeaderBytes <= bytes.size();) {
    auto* const header = reinterpret_cast<unsigned char*>(&bytes[offset]);
    const size_t length = boost::endian::load_little_u32(header + 1);
    offset += kFrameHeaderBytes;
    boost::endian::store_little_u32(header + 5, ComputeCrc32c(bytes.substr(offset, length)));
    offset += length;
  }
  return bytes;
}

// Returns the size of the snapshot, parsed in pieces of `piece_bytes`, or nullopt if it is invalid.
std::optional<uint64_t> ParseInPieces(std::string_view bytes, size_t piece_bytes) {
  SnapshotParser parser(nullptr);
  for (size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
    if (!parser.AddBytes(bytes.substr(offset, piece_bytes)).ok()) return std::nullopt;
  }
  const absl::StatusOr<SnapshotInfo> info = parser.Finish();
  return info.ok() ? std::optional(info->file_bytes) : std::nullopt;
}

void CheckSnapshot(std::string_view bytes) {
  const std::optional<uint64_t> size = ParseInPieces(bytes, bytes.size());
  RACKFS_CHECK(size == ParseInPieces(bytes, 7) && size.value_or(bytes.size()) == bytes.size());
}

}  // namespace
}  // namespace rackfs::paxos

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(reinterpret_cast<const char*>(data), size);
  rackfs::paxos::CheckSnapshot(input);
  rackfs::paxos::CheckSnapshot(rackfs::paxos::CorrectChecksums(input));
  return 0;
}
