// libFuzzer target for the replica parser. Configure with -DRACKFS_BUILD_FUZZERS=ON.

#include <algorithm>
#include <cstring>
#include <string>

#include "chunkserver/replica/replica_format.h"
#include "chunkserver/replica/replica_inspector.h"
#include "chunkserver/replica/replica_reader.h"
#include "common/check.h"
#include "common/crc32c.h"
#include "protocol/block_checksums.h"
#include "runtime/simulated/simulated_world.h"

namespace rackfs {
namespace {

constexpr ChunkId kChunkId = 7;

std::string EncodeSealedReplica(std::string_view data) {
  ReplicaIndex index;
  std::string bytes;
  for (const uint64_t length : {100, 5000, 60'000, 4000, 900}) {
    const Record record = index.GetNextRecord(length);
    const Buffer frame = Buffer::CopyFrom(data.substr(record.chunk_offset, length));
    const auto checksums = ComputeBlockChecksums(record.chunk_offset, frame.GetView());
    index.AddRecord(record, checksums);
    bytes += Buffer::Concatenate(EncodeRecord(kChunkId, record, checksums, frame)).GetView();
  }
  return bytes.append(EncodeIndex(kChunkId, index).GetView());
}

// Recomputes the checksum of a header or index at the start of `sector`, as far as it has one.
void CorrectChecksum(std::span<char> sector) {
  constexpr size_t kWordCountOffset = 12;
  constexpr size_t kPreambleBytes = 28;
  uint32_t word_count = 0;
  std::memcpy(&word_count, &sector[kWordCountOffset], sizeof(word_count));
  const std::string_view bytes(sector.data(), sector.size());
  const uint32_t crc32c =
      ComputeCrc32c(bytes.substr(0, kPreambleBytes + 4 * uint64_t{word_count}).substr(4));
  std::memcpy(sector.data(), &crc32c, sizeof(crc32c));
}

// Random bytes never pass a checksum, so `edits` patch a valid file. Each has four bytes: a sector,
// an offset in it, a value and an action. Returns true if a checksum was corrected after an edit.
bool ApplyEdits(std::span<const uint8_t> edits, std::string& file) {
  bool is_forged = false;
  for (; edits.size() >= 4 && file.size() >= kSectorBytes; edits = edits.subspan(4)) {
    const size_t sector_offset = edits[0] % (file.size() / kSectorBytes) * kSectorBytes;
    const std::span<char> sector(&file[sector_offset], kSectorBytes);
    sector[edits[3] % 2 == 0 ? edits[1] : kSectorBytes - 1 - edits[1]] =
        static_cast<char>(edits[2]);
    if (edits[3] / 2 % 4 == 1) {
      CorrectChecksum(sector);
      is_forged = true;
    } else if (edits[3] == UINT8_MAX) {
      file.resize(sector_offset + edits[1]);
    }
  }
  return is_forged;
}

// Reads must agree with the inspection, and unless a checksum is forged, return only `data`.
Task<> CheckReplica(Runtime& runtime, ReplicaName name, std::string file_bytes,
                    std::string_view data, bool is_forged) {
  const std::shared_ptr<Disk> disk = runtime.OpenDisk("/data").value();
  RACKFS_CHECK((co_await disk->CreateDirectory(kReplicaDirectory)).ok());
  const auto file = co_await disk->OpenFile(name.FormatPath(), {.mode = OpenMode::kCreateNew});
  RACKFS_CHECK((co_await file.value()->Write(0, {Buffer::CopyFrom(file_bytes)})).ok());

  Device device(runtime, *disk);
  const std::shared_ptr<ReplicaFile> replica = (co_await LoadReplica(device, name)).value();
  Inspection inspection = (co_await InspectReplica(*replica, 0, data.size(), {})).value();
  inspection.damaged_ranges.push_back({.offset = data.size()});
  uint64_t offset = 0;
  for (const DamagedRange& damaged : inspection.damaged_ranges) {
    const BlockRange range =
        (co_await ReadBlocks(*replica, offset, data.size() - offset, IoPriority::kClient)).value();
    RACKFS_CHECK(offset + range.data.size() == damaged.offset);
    RACKFS_CHECK(offset > 0 || ComputeCrc32c(range.data.GetView()) == inspection.crc32c);
    RACKFS_CHECK(is_forged || data.substr(offset).starts_with(range.data.GetView()));
    offset = damaged.offset + damaged.length;
  }
}

}  // namespace
}  // namespace rackfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* input, size_t size) {
  static const std::string data = rackfs::SeededRandom(1).GetBytes(70'000);
  static const std::string valid_file = rackfs::EncodeSealedReplica(data);
  std::string file = valid_file;
  const bool is_forged = rackfs::ApplyEdits({input, size}, file);

  rackfs::SimulatedWorld world;
  world.AddHost("host").AddDisk("/data");
  rackfs::SimulatedProcess& process = world.StartProcess("host");
  const rackfs::ReplicaName name{.chunk_id = rackfs::kChunkId,
                                 .length = static_cast<uint32_t>(data.size()),
                                 .is_sealed = size % 2 == 0};
  world.RunTask(process, rackfs::CheckReplica(process.GetRuntime(), name, file, data, is_forged));
  rackfs::ParseReplicaDirectory({{.name = std::string(input, input + size)}});
  return 0;
}
