// libFuzzer target for log segments and log spans. Configure with -DRACKFS_BUILD_FUZZERS=ON.

#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "common/crc32c.h"
#include "paxos/core/memory_log.h"
#include "paxos/storage/log_format.h"

namespace rackfs::paxos {
namespace {

// Returns true if a sector of `bytes` differs from `original_bytes` and yet has a correct checksum.
// libFuzzer traces comparisons, so it can copy the expected checksum into its input. Such a sector
// is valid content, not damage. The checksum is computed here without the parser.
bool HasForgedSector(std::string_view original_bytes, std::string_view bytes) {
  constexpr size_t kSectorBytes = 512;
  for (size_t offset = 0; offset + kSectorBytes <= bytes.size(); offset += kSectorBytes) {
    const std::string_view sector = bytes.substr(offset, kSectorBytes);
    if (offset < original_bytes.size() && original_bytes.substr(offset).starts_with(sector))
      continue;
    std::string location(16, '\0');
    auto* const location_data = reinterpret_cast<unsigned char*>(location.data());
    boost::endian::store_little_u64(location_data, 1);
    boost::endian::store_little_u64(location_data + 8, offset);
    if (boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(sector.data())) ==
        ComputeCrc32c(location.append(sector.substr(4)))) {
      return true;
    }
  }
  return false;
}

// Mutations rarely produce a valid checksum, so the input is also used to damage a valid segment,
// whose parsed records must then be a prefix of the original ones.
void CheckSegment(std::string_view input) {
  RACKFS_CHECK(ParseLogSegment(1, input).valid_length <= input.size());
  if (input.size() < 2) return;
  std::string bytes(EncodeLogRecord(1, 0, input).GetView());
  bytes += EncodeLogRecord(1, bytes.size(), input).GetView();
  RACKFS_CHECK(ParseLogSegment(1, bytes).records.size() == 2);
  const size_t offset = static_cast<uint8_t>(input[0]) * bytes.size() / 256;
  const std::string original_bytes = bytes;
  bytes.replace(offset, input.size() - 1, input.substr(1));
  for (const std::string& record : ParseLogSegment(1, bytes).records) {
    RACKFS_CHECK(record == input || HasForgedSector(original_bytes, bytes));
  }
}

// A log that accepts a span must then hold exactly its entries.
void CheckSpan(std::string_view input) {
  wire::LogSpan span;
  span.set_entries(input.data(), input.size());
  MemoryLog log;
  if (!log.Merge(span, /*commit_index=*/0)) return;
  wire::LogSpan stored_span;
  log.ReadSpan(0, SIZE_MAX, stored_span);
  RACKFS_CHECK(stored_span.entries() == input);
}

}  // namespace
}  // namespace rackfs::paxos

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  rackfs::paxos::CheckSegment(input);
  rackfs::paxos::CheckSpan(input);
  return 0;
}
