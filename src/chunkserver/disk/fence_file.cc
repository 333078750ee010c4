#include "chunkserver/disk/fence_file.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "chunkserver/replica/replica_index.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

constexpr const char* kFencePath = "fence";
constexpr uint64_t kSectorCount = 2;

// A sector holds this header, a FenceState of `length` bytes and zeros.
struct SectorHeader {
  // Covers the rest of the sector.
  uint32_t crc32c;
  uint32_t length;
};

uint32_t ComputeSectorCrc(std::string_view sector) {
  return ComputeCrc32c(sector.substr(sizeof(SectorHeader::crc32c)));
}

Buffer EncodeSector(const proto::FenceState& state) {
  const std::string bytes = state.SerializeAsString();
  Buffer sector = Buffer::AllocateZeroed(kSectorBytes);
  SectorHeader header{.length = static_cast<uint32_t>(bytes.size())};
  std::memcpy(sector.data(), &header, sizeof(header));
  std::ranges::copy(bytes, sector.data() + sizeof(header));
  header.crc32c = ComputeSectorCrc(sector.GetView());
  std::memcpy(sector.data(), &header, sizeof(header));
  return sector;
}

std::optional<proto::FenceState> DecodeSector(std::string_view sector) {
  SectorHeader header{};
  std::memcpy(&header, sector.data(), sizeof(header));
  proto::FenceState state;
  if (header.crc32c != ComputeSectorCrc(sector) ||
      !state.ParseFromString(std::string(sector.substr(sizeof(header), header.length)))) {
    return std::nullopt;
  }
  return state;
}

}  // namespace

FenceFile::FenceFile(Device& device, const StampFence& fence)
    : device_(device), fence_(fence), write_mutex_(device.GetRuntime(), 1) {}

Task<absl::Status> FenceFile::AllocateFile(Disk& disk) {
  const auto file = co_await disk.OpenFile(kFencePath, {.mode = OpenMode::kCreateNew});
  if (absl::IsAlreadyExists(file.status())) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(file.status());
  CO_RETURN_IF_ERROR(co_await (*file)->Write(0, std::vector(kSectorCount, EncodeSector({}))));
  co_return co_await (*file)->Sync();
}

Task<absl::Status> FenceFile::LoadState() {
  const auto file = co_await device_.OpenStoredFile(kFencePath);
  if (absl::IsNotFound(file.status()) || absl::IsDataLoss(file.status())) {
    stored_state_.set_is_stamp_lost(true);
    co_return absl::OkStatus();
  }
  CO_RETURN_IF_ERROR(file.status());
  CO_ASSIGN_OR_RETURN(const Buffer sectors,
                      co_await device_.ReadSectors(**file, 0, kSectorCount * kSectorBytes,
                                                   IoPriority::kBackground));
  bool has_intact_sector = false;
  for (uint64_t index = 0; index < sectors.size() / kSectorBytes; ++index) {
    const auto state = DecodeSector(sectors.GetView().substr(index * kSectorBytes, kSectorBytes));
    has_intact_sector = has_intact_sector || state.has_value();
    if (!state || IsOlderState(*state, stored_state_)) continue;
    stored_state_ = *state;
    next_sector_index_ = (index + 1) % kSectorCount;
  }
  if (!has_intact_sector) stored_state_.set_is_stamp_lost(true);
  co_return absl::OkStatus();
}

Task<absl::Status> FenceFile::PersistLeader() {
  const auto is_durable = [this] {
    return is_initialized_ && HasSameLeader(stored_state_, fence_.GetState());
  };
  if (is_durable()) co_return absl::OkStatus();
  const Semaphore::Permit lock = co_await write_mutex_.Acquire();
  if (is_durable()) co_return absl::OkStatus();
  co_return co_await WriteState();
}

Task<absl::Status> FenceFile::PersistState() {
  const Semaphore::Permit lock = co_await write_mutex_.Acquire();
  co_return co_await WriteState();
}

Task<absl::Status> FenceFile::WriteState() {
  auto file = co_await device_.OpenFile(kFencePath, OpenMode::kReadWrite);
  bool is_damaged = false;
  if (absl::IsInternal(file.status())) {
    is_damaged = absl::IsDataLoss((co_await device_.OpenStoredFile(kFencePath)).status());
  }
  if (is_damaged) CO_RETURN_IF_ERROR(co_await device_.RemoveFile(kFencePath));
  if (is_damaged || absl::IsNotFound(file.status())) {
    is_initialized_ = false;
    file = co_await device_.OpenFile(kFencePath, OpenMode::kCreateNew);
  }
  CO_RETURN_IF_ERROR(file.status());
  const proto::FenceState state = fence_.GetState();
  // The first update of a process writes both sectors, which replaces a damaged or absent one.
  for (uint64_t count = is_initialized_ ? 1 : kSectorCount; count > 0; --count) {
    CO_RETURN_IF_ERROR(co_await device_.Run(
        (*file)->Write(next_sector_index_ * kSectorBytes, {EncodeSector(state)})));
    CO_RETURN_IF_ERROR(co_await device_.SyncFile(**file));
    next_sector_index_ = (next_sector_index_ + 1) % kSectorCount;
  }
  if (!is_initialized_)
    CO_RETURN_IF_ERROR(co_await device_.RunFlush(device_.GetDisk().SyncDirectory(".")));
  is_initialized_ = true;
  stored_state_ = state;
  co_return absl::OkStatus();
}

}  // namespace rackfs
