#include "paxos/storage/log_format.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include <boost/endian/arithmetic.hpp>

#include "common/crc32c.h"

namespace rackfs::paxos {
namespace {

constexpr size_t kSectorBytes = 512;
constexpr size_t kSectorsPerBlock = Buffer::kAlignment / kSectorBytes;

struct SectorHeader {
  boost::endian::little_uint32_t crc32c;
  // The payload length of the whole record, and the position of this sector within the record.
  boost::endian::little_uint32_t payload_length;
  boost::endian::little_uint32_t sector_index;
};

constexpr size_t kSectorPayloadBytes = kSectorBytes - sizeof(SectorHeader);

size_t GetSectorCount(size_t payload_length) {
  return (payload_length / (kSectorPayloadBytes * kSectorsPerBlock) + 1) * kSectorsPerBlock;
}

uint32_t ComputeSectorCrc(uint64_t file_id, uint64_t offset, std::string_view sector) {
  const std::array<boost::endian::little_uint64_t, 2> location = {file_id, offset};
  return ExtendCrc32c(
      ComputeCrc32c({reinterpret_cast<const char*>(location.data()), sizeof(location)}),
      sector.substr(sizeof(SectorHeader::crc32c)));
}

// `bytes` begin at `offset` of the file.
std::optional<SectorHeader> ParseSector(uint64_t file_id, uint64_t offset, std::string_view bytes) {
  if (bytes.size() < kSectorBytes) return std::nullopt;
  SectorHeader header{};
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.crc32c != ComputeSectorCrc(file_id, offset, bytes.substr(0, kSectorBytes))) {
    return std::nullopt;
  }
  return header;
}

// Records are written one at a time, so a valid sector of a later record proves that the record at
// `record_offset` was durable. Invalid bytes beyond that record's possible extent were never used.
bool IsTailDamaged(uint64_t file_id, std::string_view bytes, uint64_t record_offset) {
  uint64_t record_end = record_offset + Buffer::kAlignment;
  uint64_t first_invalid_offset = UINT64_MAX;
  for (uint64_t offset = record_offset; offset < bytes.size(); offset += kSectorBytes) {
    if (bytes.substr(offset, kSectorBytes).find_first_not_of('\0') == std::string_view::npos) {
      continue;
    }
    const std::optional<SectorHeader> header = ParseSector(file_id, offset, bytes.substr(offset));
    if (!header) {
      first_invalid_offset = std::min(first_invalid_offset, offset);
    } else if (record_offset + header->sector_index * kSectorBytes == offset) {
      record_end = record_offset + GetSectorCount(header->payload_length) * kSectorBytes;
    } else {
      return true;
    }
  }
  return first_invalid_offset < record_end;
}

}  // namespace

Buffer EncodeLogRecord(uint64_t file_id, uint64_t offset, std::string_view payload) {
  const size_t sector_count = GetSectorCount(payload.size());
  const Buffer record = Buffer::AllocateZeroed(sector_count * kSectorBytes);
  SectorHeader header{.payload_length = static_cast<uint32_t>(payload.size())};
  for (size_t index = 0; index < sector_count; ++index) {
    char* const sector = record.data() + index * kSectorBytes;
    payload.remove_prefix(payload.copy(sector + sizeof(header), kSectorPayloadBytes));
    header.sector_index = static_cast<uint32_t>(index);
    std::memcpy(sector, &header, sizeof(header));
    header.crc32c =
        ComputeSectorCrc(file_id, offset + index * kSectorBytes, {sector, kSectorBytes});
    std::memcpy(sector, &header.crc32c, sizeof(header.crc32c));
  }
  return record;
}

uint64_t GetLogRecordBytes(size_t payload_bytes) {
  return GetSectorCount(payload_bytes) * kSectorBytes;
}

std::optional<std::string> ParseLogRecord(uint64_t file_id, uint64_t offset,
                                          std::string_view bytes) {
  const std::optional<SectorHeader> first = ParseSector(file_id, offset, bytes);
  if (!first) return std::nullopt;
  std::string payload;
  for (size_t index = 0; index < GetSectorCount(first->payload_length); ++index) {
    const std::optional<SectorHeader> header =
        ParseSector(file_id, offset + index * kSectorBytes, bytes);
    if (!header || header->sector_index != index) return std::nullopt;
    payload += bytes.substr(sizeof(SectorHeader), kSectorPayloadBytes);
    bytes.remove_prefix(kSectorBytes);
  }
  payload.resize(first->payload_length);
  return payload;
}

ParsedSegment ParseLogSegment(uint64_t file_id, std::string_view bytes, uint64_t start_offset) {
  ParsedSegment segment{.valid_length = start_offset};
  while (std::optional<std::string> record =
             ParseLogRecord(file_id, segment.valid_length, bytes.substr(segment.valid_length))) {
    segment.valid_length += GetLogRecordBytes(record->size());
    segment.records.push_back(*std::move(record));
  }
  segment.is_damaged = IsTailDamaged(file_id, bytes, segment.valid_length);
  return segment;
}

}  // namespace rackfs::paxos
