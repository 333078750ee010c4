#include "chunkserver/replica/replica_format.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "common/crc32c.h"

namespace rackfs {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kRecordMagic = 0x43524b52;  // "RKRC"
constexpr uint32_t kIndexMagic = 0x58494b52;   // "RKIX"
constexpr uint32_t kReplicaFormatVersion = 1;
constexpr size_t kWordBytes = sizeof(uint32_t);

struct __attribute__((packed)) Preamble {
  uint32_t crc32c;
  uint32_t magic;
  uint32_t version;
  uint32_t body_word_count;
  uint64_t chunk_id;
  uint32_t file_offset;
};

// The body of an inline record has a chunk offset, a length and at most two checksums.
static_assert(sizeof(Preamble) + 4 * kWordBytes <= Record::kInlineHeaderBytes);

std::string EncodeWords(uint32_t magic, ChunkId chunk_id, uint64_t file_offset,
                        std::span<const uint32_t> body) {
  const Preamble preamble{.magic = magic,
                          .version = kReplicaFormatVersion,
                          .body_word_count = static_cast<uint32_t>(body.size()),
                          .chunk_id = chunk_id,
                          .file_offset = static_cast<uint32_t>(file_offset)};
  std::string bytes(reinterpret_cast<const char*>(&preamble), sizeof(preamble));
  bytes.append(reinterpret_cast<const char*>(body.data()), body.size_bytes());
  const uint32_t crc32c = ComputeCrc32c(std::string_view(bytes).substr(kWordBytes));
  std::memcpy(bytes.data(), &crc32c, kWordBytes);
  return bytes;
}

// Returns the body, if `bytes` start with what EncodeWords() returns for these arguments.
std::optional<std::vector<uint32_t>> DecodeWords(uint32_t magic, ChunkId chunk_id,
                                                 uint64_t file_offset, std::string_view bytes) {
  Preamble preamble{};
  if (bytes.size() < sizeof(preamble)) return std::nullopt;
  std::memcpy(&preamble, bytes.data(), sizeof(preamble));
  if (preamble.magic != magic ||
      preamble.body_word_count > (bytes.size() - sizeof(preamble)) / kWordBytes) {
    return std::nullopt;
  }
  std::vector<uint32_t> body(preamble.body_word_count);
  std::copy_n(bytes.data() + sizeof(preamble), body.size() * kWordBytes,
              reinterpret_cast<char*>(body.data()));
  if (!bytes.starts_with(EncodeWords(magic, chunk_id, file_offset, body))) return std::nullopt;
  return body;
}

bool IsValidRecord(const Record& record) {
  return record.length > 0 && record.length <= kMaxFrameBytes &&
         record.GetChunkEnd() <= kMaxChunkBytes && record.GetFileEnd() <= kMaxReplicaFileBytes;
}

Buffer CopyToSectors(std::string_view bytes) {
  Buffer sectors = Buffer::AllocateZeroed(RoundUpToSector(bytes.size()));
  std::ranges::copy(bytes, sectors.data());
  return sectors;
}

}  // namespace

std::string EncodeRecordHeader(ChunkId chunk_id, const Record& record,
                               std::span<const uint32_t> checksums) {
  std::vector<uint32_t> body = {record.chunk_offset, record.length};
  body.insert(body.end(), checksums.begin(), checksums.end());
  std::string header = EncodeWords(kRecordMagic, chunk_id, record.file_offset, body);
  header.resize(record.GetHeaderBytes());
  return header;
}

std::vector<Buffer> EncodeRecord(ChunkId chunk_id, const Record& record,
                                 std::span<const uint32_t> checksums, const Buffer& data) {
  std::string header = EncodeRecordHeader(chunk_id, record, checksums);
  if (header.size() < kSectorBytes) return {CopyToSectors(header.append(data.GetView()))};
  std::vector<Buffer> parts = {CopyToSectors(header)};
  const uint64_t aligned_bytes = RoundDownToSector(data.size());
  if (aligned_bytes > 0) parts.push_back(data.Slice(0, aligned_bytes));
  if (aligned_bytes < data.size()) {
    parts.push_back(CopyToSectors(data.GetView().substr(aligned_bytes)));
  }
  return parts;
}

std::optional<RecordHeader> DecodeRecordHeader(ChunkId chunk_id, uint64_t file_offset,
                                               std::string_view sector) {
  const auto body = DecodeWords(kRecordMagic, chunk_id, file_offset, sector);
  if (!body || body->size() < 2) return std::nullopt;
  const Record record{.file_offset = static_cast<uint32_t>(file_offset),
                      .chunk_offset = (*body)[0],
                      .length = (*body)[1]};
  if (!IsValidRecord(record) || body->size() != 2 + record.GetBlockCount()) return std::nullopt;
  return RecordHeader{record, {body->begin() + 2, body->end()}};
}

bool StartsRecordOrIndex(ChunkId chunk_id, uint64_t file_offset, std::string_view sector) {
  Preamble preamble{};
  sector.copy(reinterpret_cast<char*>(&preamble), sizeof(preamble));
  return preamble.magic == kIndexMagic || DecodeRecordHeader(chunk_id, file_offset, sector);
}

Buffer EncodeIndex(ChunkId chunk_id, const ReplicaIndex& index) {
  std::vector<uint32_t> body;
  for (size_t record_index = 0; record_index < index.GetRecords().size(); ++record_index) {
    body.push_back(index.GetRecords()[record_index].length);
    std::ranges::copy(index.GetChecksums(record_index), std::back_inserter(body));
  }
  std::string bytes = EncodeWords(kIndexMagic, chunk_id, index.GetFileEnd(), body);
  const auto padded_size = static_cast<uint32_t>(RoundUpToSector(bytes.size() + kWordBytes));
  bytes.resize(padded_size);
  std::memcpy(bytes.data() + padded_size - kWordBytes, &padded_size, kWordBytes);
  return Buffer::CopyFrom(bytes);
}

uint64_t DecodeIndexSize(std::string_view file_tail) {
  uint32_t size = 0;
  if (file_tail.size() < kWordBytes) return 0;
  std::memcpy(&size, file_tail.data() + file_tail.size() - kWordBytes, kWordBytes);
  return size % kSectorBytes == 0 && size <= kMaxIndexBytes ? size : 0;
}

std::optional<ReplicaIndex> DecodeIndex(ChunkId chunk_id, uint64_t file_offset,
                                        std::string_view sectors) {
  const auto body = DecodeWords(kIndexMagic, chunk_id, file_offset, sectors);
  if (!body) return std::nullopt;
  ReplicaIndex index;
  for (std::span<const uint32_t> words = *body; !words.empty();) {
    const Record record = index.GetNextRecord(words.front());
    if (!IsValidRecord(record) || words.size() <= record.GetBlockCount()) return std::nullopt;
    index.AddRecord(record, words.subspan(1, record.GetBlockCount()));
    words = words.subspan(1 + record.GetBlockCount());
  }
  // Also checks the padding, and that the records end where the index starts.
  if (EncodeIndex(chunk_id, index).GetView() != sectors) return std::nullopt;
  return index;
}

}  // namespace rackfs
