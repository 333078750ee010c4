#include "runtime/simulated/simulated_inode.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

namespace rackfs {
namespace {

constexpr size_t kSectorBytes = SimulatedInode::kSectorBytes;
// A sector of zeros takes no memory, so that benchmarks can store more than the machine has.
constexpr std::array<char, kSectorBytes> kZeroBytes{};

// Returns a copy of `sector` with `bytes` at `offset`.
Buffer PatchSector(const Buffer& sector, size_t offset, std::string_view bytes) {
  // Unaligned storage, which is several times cheaper to allocate than Buffer::Allocate()'s.
  const auto storage = std::make_shared<char[]>(kSectorBytes);
  std::ranges::copy(sector.GetView(), storage.get());
  std::ranges::copy(bytes, storage.get() + offset);
  return {std::shared_ptr<char>(storage, storage.get()), kSectorBytes};
}

// Returns a copy of `sector` that has zeros from `length` on.
Buffer TruncateSector(const Buffer& sector, size_t length) {
  return PatchSector({}, 0, sector.GetView().substr(0, length));
}

// Calls `visit(sector_index, offset_in_sector, offset_in_range, length)` for each part of a range.
template <typename Visitor>
void VisitSectors(uint64_t offset, size_t length, Visitor visit) {
  for (size_t position = 0; position < length;) {
    const size_t sector_offset = (offset + position) % kSectorBytes;
    const size_t part_length = std::min(length - position, kSectorBytes - sector_offset);
    visit((offset + position) / kSectorBytes, sector_offset, position, part_length);
    position += part_length;
  }
}

}  // namespace

void SimulatedInode::Content::ApplyChange(const Change& change) {
  if (change.sector_index) {
    sectors.resize(std::max(sectors.size(), *change.sector_index + 1));
    sectors[*change.sector_index] = change.sector;
  } else if (change.size < std::exchange(size, change.size)) {
    DiscardBytesAfterEnd();
  }
}

void SimulatedInode::Content::DiscardBytesAfterEnd() {
  const size_t sector_count = (size + kSectorBytes - 1) / kSectorBytes;
  if (sectors.size() < sector_count) return;
  sectors.resize(sector_count);
  if (size % kSectorBytes != 0)
    sectors.back() = TruncateSector(sectors.back(), size % kSectorBytes);
}

Buffer SimulatedInode::Read(uint64_t offset, size_t length, bool is_direct) const {
  if (offset >= GetSize()) return {};
  Buffer output = Buffer::Allocate(std::min<uint64_t>(length, GetSize() - offset));
  VisitSectors(offset, output.size(),
               [&](size_t index, size_t sector_offset, size_t position, size_t part_length) {
                 const Buffer& sector = GetSector(index, is_direct);
                 if (sector.empty()) {
                   std::memset(output.data() + position, 0, part_length);
                 } else {
                   std::memcpy(output.data() + position, sector.data() + sector_offset,
                               part_length);
                 }
               });
  return output;
}

void SimulatedInode::Write(uint64_t offset, std::span<const Buffer> parts, bool is_direct) {
  // Parts that share a sector form one change, because a sector is written atomically.
  const uint64_t first_change_number = GetChangeCount();
  for (const Buffer& part : parts) {
    VisitSectors(
        offset, part.size(),
        [&](size_t index, size_t sector_offset, size_t position, size_t length) {
          Buffer sector = part.Slice(position, length);
          if (length < kSectorBytes) {
            sector = PatchSector(GetSector(index, is_direct), sector_offset, sector.GetView());
          }
          if (std::memcmp(sector.data(), kZeroBytes.data(), kSectorBytes) == 0) sector = {};
          if (GetChangeCount() > first_change_number && changes_.back().sector_index == index) {
            changes_.pop_back();
          }
          unwritten_cached_sectors_.erase(index);
          AddChange({.sector_index = index, .sector = std::move(sector), .is_direct = is_direct});
        });
    offset += part.size();
  }
}

void SimulatedInode::Resize(uint64_t size) {
  if (size < GetSize()) {
    auto entry = unwritten_cached_sectors_.lower_bound(size / kSectorBytes);
    if (entry != unwritten_cached_sectors_.end() && entry->first == size / kSectorBytes) {
      entry->second = TruncateSector(entry->second, size % kSectorBytes);
      ++entry;
    }
    unwritten_cached_sectors_.erase(entry, unwritten_cached_sectors_.end());
  }
  AddChange({.size = size});
}

void SimulatedInode::CompleteSync(uint64_t change_count) {
  while (first_change_number_ < change_count) durable_.ApplyChange(TakeOldestChange());
}

void SimulatedInode::FailSync(uint64_t change_count) {
  while (first_change_number_ < change_count) {
    const Change change = TakeOldestChange();
    if (!change.sector_index) {
      durable_.ApplyChange(change);
    } else if (!change.is_direct) {
      unwritten_cached_sectors_[*change.sector_index] =
          GetSector(*change.sector_index, /*is_direct=*/false);
    }
  }
  current_ = durable_;
  for (const Change& change : changes_) current_.ApplyChange(change);
}

void SimulatedInode::CutPower(SeededRandom& random, double survival_probability) {
  EvictCache();
  if (changes_.empty()) return;
  while (!changes_.empty()) {
    const Change change = TakeOldestChange();
    if (random.DrawBernoulli(survival_probability)) durable_.ApplyChange(change);
  }
  durable_.DiscardBytesAfterEnd();
  current_ = durable_;
}

void SimulatedInode::OverwriteBytes(uint64_t offset, std::string_view bytes) {
  if (offset >= GetSize()) return;
  bytes = bytes.substr(0, GetSize() - offset);
  VisitSectors(offset, bytes.size(),
               [&](size_t index, size_t sector_offset, size_t position, size_t part_length) {
                 const auto patch_sector = [&](Buffer& sector) {
                   sector = PatchSector(sector, sector_offset, bytes.substr(position, part_length));
                 };
                 for (Content* content : {&durable_, &current_}) {
                   if (index * kSectorBytes >= content->size) continue;
                   content->sectors.resize(std::max(content->sectors.size(), index + 1));
                   patch_sector(content->sectors[index]);
                 }
                 for (Change& change : changes_) {
                   if (change.sector_index == index) patch_sector(change.sector);
                 }
                 unwritten_cached_sectors_.erase(index);
               });
}

const Buffer& SimulatedInode::GetSector(size_t index, bool is_direct) const {
  static const Buffer kZeroSector;
  if (!is_direct) {
    const auto entry = unwritten_cached_sectors_.find(index);
    if (entry != unwritten_cached_sectors_.end()) return entry->second;
  }
  return index < current_.sectors.size() ? current_.sectors[index] : kZeroSector;
}

void SimulatedInode::AddChange(Change change) {
  current_.ApplyChange(change);
  changes_.push_back(std::move(change));
}

SimulatedInode::Change SimulatedInode::TakeOldestChange() {
  Change change = std::move(changes_.front());
  changes_.pop_front();
  ++first_change_number_;
  return change;
}

}  // namespace rackfs
