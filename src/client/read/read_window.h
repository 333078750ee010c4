#pragma once

#include <cstdint>
#include <optional>

#include <absl/container/btree_map.h>

#include "client/client_context.h"
#include "client/read/extent_reader.h"

namespace rackfs {

// Returns the distance from the application's offset within which a stream of `width` disks starts
// the next piece of an extent that has `remaining_bytes` to request.
uint64_t ComputeLeadBytes(uint64_t window_bytes, size_t width, uint64_t remaining_bytes);

// Decides how far one stream reads ahead, in which pieces, and from which disks. A narrow stream
// reads in file order, from one disk at a time. A wide stream keeps several disks busy, for which
// it also reads later extents before the present one is complete.
//
// Thread ownership: belongs to the runtime.
class ReadWindow {
 public:
  struct Fetch {
    ExtentReader::Route route;
    uint64_t length;
    RateEstimator::Request request;
  };

  explicit ReadWindow(ClientContext& context);
  ReadWindow(const ReadWindow&) = delete;
  ReadWindow& operator=(const ReadWindow&) = delete;
  ~ReadWindow();

  bool IsWide() const { return width_ > 1; }

  // Returns the bytes that a wide stream may buffer.
  uint64_t GetWindowBytes() const;
  // Return the distance from the application's offset within which a piece may start, with and
  // without MemoryBudget::wide_transfer_bytes.
  uint64_t GetLeadBytes(uint64_t remaining_bytes) const;
  uint64_t GetNarrowWindowBytes() const;

  uint64_t GetMaxPieceBytes() const;

  // Returns false if no piece of any extent may start before another one has ended.
  bool HasCapacity() const;
  // Returns the disk for the next piece of `extent`, which is zero for a narrow stream. Returns
  // nullopt if each usable disk has enough pending pieces.
  std::optional<DiskId> ChooseDisk(const proto::LocatedExtent& extent);

  Fetch StartFetch(DiskId disk_id, uint64_t length);
  // `is_popular` is true if the file is read from cache servers.
  void FinishFetch(const Fetch& fetch, uint64_t received_bytes, bool is_popular);

  void SetMinWindow(uint64_t byte_count);

  // Records that the application has to wait for a piece of `length` bytes.
  void RecordWait(uint64_t length);

 private:
  // Returns the rate for which the width and the window of a wide stream are sized.
  double GetTargetBytesPerSecond() const;
  uint64_t GetLargePieceBytes() const;
  uint64_t GetMaxDiskBytes() const;
  void LimitWindow();
  void SetWidth(size_t width);

  ClientContext& context_;
  RateEstimator rate_;
  size_t width_ = 1;
  bool has_fast_start_ = false;
  bool uses_fetch_workers_ = false;
  uint64_t window_bytes_;
  uint64_t min_window_bytes_ = kFrameBytes;
  uint64_t pending_bytes_ = 0;
  absl::btree_map<DiskId, uint64_t> pending_bytes_by_disk_;
};

}  // namespace rackfs
