#include "client/read/file_stream_reader.h"

#include <algorithm>
#include <deque>

#include "client/read/extent_reader.h"
#include "common/client_buffer_limits.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// The read-ahead window grows by each piece for which the application had to wait. It shrinks
// instead if the piece took longer than this, because more read-ahead would only lengthen a queue.
constexpr Duration kMaxPieceLatency = 1s;
constexpr uint64_t kInitialWindowBytes = 4 * kMiB;
constexpr size_t kMaxPieceCount = 64;

// From this window on, the pieces of a stream below this rate have kMaxFrameBytes, which amortizes
// the seek of a spinning disk but would slow a faster stream. See journal/spinning-disks.md.
constexpr double kMaxLargePieceBytesPerSecond = 200e6;
constexpr uint64_t kMinLargePieceWindowBytes = 2 * kMaxFrameBytes;

// Divides a range into pieces of one request each, and fetches several ahead of the application.
class FileStreamReader : public StreamReader {
 public:
  FileStreamReader(ClientContext& context, std::shared_ptr<ExtentCache> extents, FileRange range,
                   RequestAdmitter::Ticket ticket)
      : context_(context),
        extents_(std::move(extents)),
        start_time_(context.runtime.GetTime()),
        start_offset_(range.offset),
        end_offset_(GetRangeEnd(range, extents_->GetFileInfo().size)),
        replicas_(std::make_shared<ExtentReader>(context, extents_, end_offset_)),
        call_order_(context.runtime, 1),
        read_offset_(range.offset),
        fetch_offset_(range.offset),
        ticket_(std::move(ticket)) {
    ++context_.memory.read_stream_count;
    ReadAhead();
    ticket_.reset();
  }

  ~FileStreamReader() override {
    --context_.memory.read_stream_count;
    replicas_->Cancel();
  }

  const FileInfo& GetFileInfo() const override { return extents_->GetFileInfo(); }

  Task<absl::StatusOr<Buffer>> ReadNext() override {
    const Semaphore::Permit turn = co_await call_order_.Acquire();
    if (status_.ok() && read_offset_ == end_offset_) co_return Buffer();
    if (status_.ok() && pieces_.empty()) status_ = co_await StartDemandedPiece();
    CO_RETURN_IF_ERROR(status_);
    if (!pieces_.front().result.IsSet() && !is_queueing_) {
      window_bytes_ = std::min(kMaxReadWindowBytes, window_bytes_ + pieces_.front().length);
    }
    ReadAhead();
    ExtentReader::Result result = *co_await pieces_.front().result.TakeValue();
    is_queueing_ = result.latency > kMaxPieceLatency;
    if (is_queueing_) {
      window_bytes_ -= std::min(window_bytes_ - kFrameBytes, pieces_.front().length / 2);
    }
    status_ = result.status;
    if (absl::Status status = VerifyExtentChecksum(*pieces_.front().extent, result); !status.ok()) {
      status_ = std::move(status);
      result.data = {};
    }
    pieces_.pop_front();
    read_offset_ += result.data.size();
    if (status_.ok()) {
      ReadAhead();
    } else {
      replicas_->Cancel();
      pieces_.clear();
    }
    if (result.data.empty()) co_return status_;
    co_return std::move(result.data);
  }

 private:
  struct Piece {
    ExtentPointer extent;
    uint64_t length;
    // Shared with the fetch, which can outlive the stream.
    std::shared_ptr<Semaphore::Permit> memory;
    Promise<ExtentReader::Result> result;
  };

  uint64_t GetWindowBytes() const {
    // Pieces hold their memory while they wait for bandwidth.
    return std::min({window_bytes_, 2 * context_.GetStepBytes(window_bytes_),
                     MemoryBudget::kReadAheadBytes / context_.memory.read_stream_count});
  }

  // Pieces end at multiples of kFrameBytes in the chunk, unless one request can take the rest.
  uint64_t GetPieceLength(const proto::LocatedExtent& extent) const {
    const bool is_slow =
        static_cast<double>(read_offset_ - start_offset_) <
        kMaxLargePieceBytesPerSecond * ToSeconds(context_.runtime.GetTime() - start_time_);
    const bool is_seek_bound =
        read_offset_ > start_offset_ && context_.read_health.PrefersLargeReads();
    const uint64_t max_length = context_.GetStepBytes(
        is_slow && (is_seek_bound || GetWindowBytes() >= kMinLargePieceWindowBytes) ? kMaxFrameBytes
                                                                                    : kFrameBytes);
    const uint64_t remaining_bytes = std::min(GetExtentEnd(extent), end_offset_) - fetch_offset_;
    if (remaining_bytes <= max_length) return remaining_bytes;
    const uint64_t chunk_offset =
        extent.extent().chunk_offset() + fetch_offset_ - extent.file_offset();
    return max_length - chunk_offset % std::min(max_length, kFrameBytes);
  }

  void ReadAhead() {
    const uint64_t window_bytes = GetWindowBytes();
    while (fetch_offset_ < end_offset_ && fetch_offset_ - read_offset_ < window_bytes &&
           pieces_.size() < kMaxPieceCount) {
      ExtentPointer extent = extents_->FindExtent(fetch_offset_);
      if (!extent) break;
      const uint64_t length = GetPieceLength(*extent);
      Semaphore::Permit permit = context_.memory.read_ahead.TryAcquire(length);
      if (!permit) break;
      StartPiece(std::move(extent), length, std::move(permit));
    }
  }

  Task<absl::Status> StartDemandedPiece() {
    CO_ASSIGN_OR_RETURN(
        ExtentPointer extent,
        co_await extents_->ResolveExtent(fetch_offset_, end_offset_, {.is_continuation = true}));
    ReadAhead();
    if (!pieces_.empty()) co_return absl::OkStatus();
    const uint64_t length = std::min(kFrameBytes, GetPieceLength(*extent));
    CO_ASSIGN_OR_RETURN(
        Semaphore::Permit permit,
        co_await context_.memory.demand_reads.AcquireBytes(length, replicas_->HasMadeProgress()));
    StartPiece(std::move(extent), length, std::move(permit));
    co_return absl::OkStatus();
  }

  void StartPiece(ExtentPointer extent, uint64_t length, Semaphore::Permit permit) {
    auto memory = std::make_shared<Semaphore::Permit>(std::move(permit));
    const bool is_hole = extent->extent().chunk_id() == 0;
    auto result = StartTask(context_.runtime, FetchPiece(context_, replicas_, memory, ticket_,
                                                         {fetch_offset_, length}, is_hole));
    pieces_.push_back({std::move(extent), length, std::move(memory), std::move(result)});
    fetch_offset_ += length;
  }

  static Task<ExtentReader::Result> FetchPiece(
      ClientContext& context, std::shared_ptr<ExtentReader> replicas,
      [[maybe_unused]] std::shared_ptr<Semaphore::Permit> memory,
      [[maybe_unused]] RequestAdmitter::Ticket ticket, FileRange range, bool is_hole) {
    if (!is_hole) co_await context.WaitForBandwidth(range.length);
    co_return co_await replicas->ReadRange(range.offset, range.length);
  }

  // Compares the bytes of an extent that is read whole with the CRC that its writer committed.
  absl::Status VerifyExtentChecksum(const proto::LocatedExtent& extent,
                                    const ExtentReader::Result& result) {
    if (read_offset_ == extent.file_offset() && extent.extent().has_crc32c()) {
      checked_extent_ = {.offset = read_offset_,
                         .end = GetExtentEnd(extent),
                         .expected_crc32c = extent.extent().crc32c()};
    }
    if (!checked_extent_) return absl::OkStatus();
    CheckedExtent& checked = *checked_extent_;
    checked.crc32c = CombineCrc32c(checked.crc32c, result.crc32c, result.data.size());
    if (read_offset_ + result.data.size() != checked.end) return absl::OkStatus();
    if (checked.crc32c == checked.expected_crc32c) {
      checked_extent_.reset();
      return absl::OkStatus();
    }
    return absl::DataLossError(absl::StrFormat(
        "the data does not match its committed checksum: name=%s byte_range=[%d, %d) "
        "expected_crc32c=%08x actual_crc32c=%08x",
        GetFileInfo().name, checked.offset, checked.end, checked.expected_crc32c, checked.crc32c));
  }

  struct CheckedExtent {
    uint64_t offset;
    uint64_t end;
    uint32_t expected_crc32c;
    uint32_t crc32c = 0;
  };

  ClientContext& context_;
  const std::shared_ptr<ExtentCache> extents_;
  const TimePoint start_time_;
  const uint64_t start_offset_;
  const uint64_t end_offset_;
  const std::shared_ptr<ExtentReader> replicas_;
  Semaphore call_order_;
  absl::Status status_;
  // `pieces_` covers [read_offset_, fetch_offset_).
  uint64_t read_offset_;
  uint64_t fetch_offset_;
  // Set only during the construction.
  RequestAdmitter::Ticket ticket_;
  std::deque<Piece> pieces_;
  uint64_t window_bytes_ = kInitialWindowBytes;
  bool is_queueing_ = false;
  std::optional<CheckedExtent> checked_extent_;
};

}  // namespace

std::shared_ptr<StreamReader> CreateStreamReader(ClientContext& context,
                                                 std::shared_ptr<ExtentCache> extents,
                                                 FileRange range, RequestAdmitter::Ticket ticket) {
  return std::make_shared<FileStreamReader>(context, std::move(extents), range, std::move(ticket));
}

}  // namespace rackfs
