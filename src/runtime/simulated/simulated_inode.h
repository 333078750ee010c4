#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "common/clock.h"
#include "rackfs/buffer.h"
#include "runtime/simulated/seeded_random.h"

namespace rackfs {

// The content of one simulated file: what is on the device, and the changes not yet synced.
// Copies share their sectors, which are immutable.
class SimulatedInode {
 public:
  static constexpr size_t kSectorBytes = Buffer::kAlignment;

  // Faults of the medium, which last as long as the file.
  struct Faults {
    bool is_unopenable = false;
    // Reads that overlap this range fail with EIO after `failure_delay`.
    std::optional<uint64_t> unreadable_offset;
    uint64_t unreadable_length = 1;
    Duration failure_delay{0};
    // Writes that include this offset fail with EIO.
    std::optional<uint64_t> unwritable_offset;
  };

  Faults& GetFaults() { return faults_; }
  uint64_t GetSize() const { return current_.size; }

  // With `is_direct`, bypasses the cached sectors that a failed sync never wrote.
  Buffer Read(uint64_t offset, size_t length, bool is_direct) const;

  // Writes the concatenation of `parts`, which must end within the file.
  void Write(uint64_t offset, std::span<const Buffer> parts, bool is_direct);
  void Resize(uint64_t size);

  // Identifies the changes made so far, for CompleteSync() and FailSync().
  uint64_t GetChangeCount() const { return first_change_number_ + changes_.size(); }
  void CompleteSync(uint64_t change_count);

  // Marks the changes clean without writing their sectors, as Linux does after a failed fsync.
  void FailSync(uint64_t change_count);
  void EvictCache() { unwritten_cached_sectors_.clear(); }

  // Keeps each unsynced change with `survival_probability`.
  void CutPower(SeededRandom& random, double survival_probability);

  // Replaces existing bytes in every version of the file, as a fault of the medium does.
  void OverwriteBytes(uint64_t offset, std::string_view bytes);

 private:
  // Replaces the sector `sector_index`, or else sets the size.
  struct Change {
    std::optional<size_t> sector_index;
    Buffer sector;
    uint64_t size = 0;
    bool is_direct = false;
  };

  struct Content {
    void ApplyChange(const Change& change);
    void DiscardBytesAfterEnd();

    // A missing or empty sector holds zeros.
    std::vector<Buffer> sectors;
    uint64_t size = 0;
  };

  const Buffer& GetSector(size_t index, bool is_direct) const;
  void AddChange(Change change);
  Change TakeOldestChange();

  Faults faults_;
  Content durable_;
  std::deque<Change> changes_;
  uint64_t first_change_number_ = 0;
  // Equals `durable_` with `changes_` applied.
  Content current_;
  std::map<size_t, Buffer> unwritten_cached_sectors_;
};

}  // namespace rackfs
