#include "client/read/file_stream_reader.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "client/read/extent_reader.h"
#include "client/read/read_window.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// These bound the state of a narrow and of a wide stream in a file of tiny extents.
constexpr size_t kMaxNarrowRunCount = 64;
constexpr size_t kMaxWideRunCount = 256;

// Divides a range into pieces of one request each, and fetches several ahead of the application.
class FileStreamReader : public StreamReader,
                         public std::enable_shared_from_this<FileStreamReader> {
 public:
  FileStreamReader(ClientContext& context, std::shared_ptr<ExtentCache> extents, FileRange range)
      : context_(context),
        extents_(std::move(extents)),
        end_offset_(GetRangeEnd(range, extents_->GetFileInfo().size)),
        replicas_(std::make_shared<ExtentReader>(context, extents_, end_offset_)),
        call_order_(context.runtime, 1),
        read_offset_(range.offset),
        window_(context) {}

  ~FileStreamReader() override { replicas_->Cancel(); }

  const FileInfo& GetFileInfo() const override { return extents_->GetFileInfo(); }

  Task<absl::StatusOr<Buffer>> ReadNext() override {
    const Semaphore::Permit turn = co_await call_order_.Acquire();
    if (status_.ok() && read_offset_ == end_offset_) co_return Buffer();
    if (status_.ok() && !HasNextPiece()) status_ = co_await StartDemandedPiece();
    CO_RETURN_IF_ERROR(status_);
    // References to the elements of a deque survive insertions at its ends.
    Run& run = runs_.front();
    if (!run.pieces.front().result.IsSet()) window_.RecordWait(run.pieces.front().length);
    ReadAhead();
    ExtentReader::Result result = *co_await run.pieces.front().result.TakeValue();
    status_ = result.status;
    if (absl::Status status = VerifyExtentChecksum(*run.extent, result); !status.ok()) {
      status_ = std::move(status);
      result.data = {};
    }
    buffered_bytes_ -= run.pieces.front().length;
    run.pieces.pop_front();
    read_offset_ += result.data.size();
    if (status_.ok()) {
      if (read_offset_ == run.end_offset) runs_.pop_front();
      ReadAhead();
    } else {
      replicas_->Cancel();
      runs_.clear();
    }
    ReleaseTicketIfIdle();
    if (result.data.empty()) co_return status_;
    co_return std::move(result.data);
  }

  void StartFirstWindow(RequestAdmitter::Ticket ticket, uint64_t min_window_bytes) {
    window_.SetMinWindow(min_window_bytes);
    ticket_ = std::move(ticket);
    ReadAhead();
  }

 private:
  struct Piece {
    uint64_t length;
    // Shared with the fetch, which can outlive the stream.
    std::shared_ptr<void> memory;
    Promise<ExtentReader::Result> result;
  };

  // The part of one extent that the application has not taken. `pieces` ends at `fetch_offset`.
  struct Run {
    bool IsHole() const { return extent->extent().chunk_id() == 0; }

    ExtentPointer extent;
    uint64_t fetch_offset;
    uint64_t end_offset;
    std::deque<Piece> pieces;
  };

  // Starts the pieces that the window permits, the earliest first.
  void ReadAhead() {
    for (size_t index = 0; status_.ok() && window_.HasCapacity(); ++index) {
      if (index == runs_.size() && !TryAddRun()) return;
      if (!StartPieces(runs_[index])) return;
    }
  }

  // Each pending fetch has a copy of the ticket. Without one, the stream has ended or waits for the
  // application, and so no longer loads the servers.
  void ReleaseTicketIfIdle() {
    if (ticket_.use_count() == 1) ticket_.reset();
  }

  bool HasNextPiece() const { return !runs_.empty() && !runs_.front().pieces.empty(); }

  void AddRun(ExtentPointer extent, uint64_t offset) {
    const uint64_t end_offset = std::min(GetExtentEnd(*extent), end_offset_);
    runs_.push_back({std::move(extent), offset, end_offset});
  }

  bool TryAddRun() {
    const uint64_t offset = runs_.empty() ? read_offset_ : runs_.back().end_offset;
    if (offset == end_offset_ || offset - read_offset_ >= window_.GetLeadBytes(UINT64_MAX) ||
        runs_.size() >= (window_.IsWide() ? kMaxWideRunCount : kMaxNarrowRunCount)) {
      return false;
    }
    if (ExtentPointer extent = extents_->FindExtent(offset)) {
      AddRun(std::move(extent), offset);
      return true;
    }
    // A wide stream would otherwise drain its window at the end of each lookup.
    if (window_.IsWide() && std::exchange(last_lookup_offset_, offset) != offset) {
      context_.runtime.Spawn(PrefetchExtent(extents_, offset, end_offset_));
    }
    return false;
  }

  static Task<> PrefetchExtent(std::shared_ptr<ExtentCache> extents, uint64_t offset,
                               uint64_t end_offset) {
    // StartDemandedPiece() repeats a failed lookup.
    (co_await extents->ResolveExtent(offset, end_offset, {.is_continuation = true})).IgnoreError();
  }

  // Pieces end at multiples of kFrameBytes in the chunk, unless one request can take the rest.
  uint64_t GetPieceLength(const Run& run) const {
    const uint64_t max_length = window_.GetMaxPieceBytes();
    const uint64_t remaining_bytes = run.end_offset - run.fetch_offset;
    if (remaining_bytes <= max_length) return remaining_bytes;
    const uint64_t chunk_offset =
        run.extent->extent().chunk_offset() + run.fetch_offset - run.extent->file_offset();
    return max_length - chunk_offset % std::min(max_length, kFrameBytes);
  }

  // Returns false if no later run can start a piece either.
  bool StartPieces(Run& run) {
    while (run.fetch_offset < run.end_offset) {
      const uint64_t distance = run.fetch_offset - read_offset_;
      const bool is_near = distance < window_.GetNarrowWindowBytes();
      const bool has_wide_window = window_.IsWide() && buffered_bytes_ < window_.GetWindowBytes();
      if (!(is_near || has_wide_window) || !window_.HasCapacity()) return false;
      const bool may_use_wide_memory =
          has_wide_window && distance < window_.GetLeadBytes(run.end_offset - run.fetch_offset);
      if (!(is_near || may_use_wide_memory)) return true;
      // Zeros need no early start.
      if (run.IsHole() && !is_near) return true;
      const std::optional<DiskId> disk_id = window_.ChooseDisk(*run.extent);
      if (!disk_id) return true;
      const uint64_t length = GetPieceLength(run);
      std::shared_ptr<void> memory;
      if (may_use_wide_memory) memory = context_.memory.TryAcquireWideBytes(length);
      if (!memory && is_near) memory = context_.memory.read_ahead.TryAcquire(length);
      if (!memory) return false;
      StartPiece(run, length, *disk_id, std::move(memory), /*is_demanded=*/false);
    }
    return true;
  }

  // ReadAhead() can run during each suspension.
  Task<absl::Status> StartDemandedPiece() {
    if (runs_.empty()) {
      CO_ASSIGN_OR_RETURN(
          ExtentPointer extent,
          co_await extents_->ResolveExtent(read_offset_, end_offset_, {.is_continuation = true}));
      if (runs_.empty()) AddRun(std::move(extent), read_offset_);
    }
    ReadAhead();
    if (HasNextPiece()) co_return absl::OkStatus();
    const uint64_t length = std::min(kFrameBytes, GetPieceLength(runs_.front()));
    CO_ASSIGN_OR_RETURN(
        Semaphore::Permit permit,
        co_await context_.memory.demand_reads.AcquireBytes(length, replicas_->HasMadeProgress()));
    if (HasNextPiece()) co_return absl::OkStatus();
    StartPiece(runs_.front(), length, /*disk_id=*/0, std::move(permit), /*is_demanded=*/true);
    co_return absl::OkStatus();
  }

  void StartPiece(Run& run, uint64_t length, DiskId disk_id, std::shared_ptr<void> memory,
                  bool is_demanded) {
    std::optional<ReadWindow::Fetch> fetch;
    if (!run.IsHole()) fetch = window_.StartFetch(disk_id, length);
    auto result = StartTask(context_.runtime,
                            FetchPiece(context_, weak_from_this(), replicas_, memory, ticket_,
                                       {run.fetch_offset, length}, fetch, is_demanded));
    run.pieces.push_back({length, std::move(memory), std::move(result)});
    run.fetch_offset += length;
    buffered_bytes_ += length;
  }

  // `fetch` is empty for a hole.
  static Task<ExtentReader::Result> FetchPiece(ClientContext& context,
                                               std::weak_ptr<FileStreamReader> weak_stream,
                                               std::shared_ptr<ExtentReader> replicas,
                                               [[maybe_unused]] std::shared_ptr<void> memory,
                                               RequestAdmitter::Ticket ticket, FileRange range,
                                               std::optional<ReadWindow::Fetch> fetch,
                                               bool is_demanded) {
    if (!fetch) co_return co_await replicas->ReadRange(range.offset, range.length);
    co_await context.WaitForBandwidth(range.length);
    ExtentReader::Result result =
        co_await replicas->ReadRange(range.offset, range.length, fetch->route);
    if (is_demanded && result.status.ok()) context.memory.demand_reads.RecordProgress();
    if (const std::shared_ptr<FileStreamReader> stream = weak_stream.lock()) {
      stream->window_.FinishFetch(*fetch, result.data.size(),
                                  context.cache_reader.IsPopular(stream->GetFileInfo().file_id));
      if (stream->window_.IsWide() && result.status.ok()) stream->ReadAhead();
      ticket.reset();
      // A waiting ReadNext() starts further pieces.
      if (stream->call_order_.GetAcquiredCount() == 0) stream->ReleaseTicketIfIdle();
    }
    co_return result;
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
  const uint64_t end_offset_;
  const std::shared_ptr<ExtentReader> replicas_;
  Semaphore call_order_;
  absl::Status status_;
  uint64_t read_offset_;
  // Consecutive, from `read_offset_` on.
  std::deque<Run> runs_;
  // The total length of the pieces in `runs_`.
  uint64_t buffered_bytes_ = 0;
  ReadWindow window_;
  RequestAdmitter::Ticket ticket_;
  std::optional<uint64_t> last_lookup_offset_;
  std::optional<CheckedExtent> checked_extent_;
};

}  // namespace

std::shared_ptr<StreamReader> CreateStreamReader(ClientContext& context,
                                                 std::shared_ptr<ExtentCache> extents,
                                                 FileRange range, RequestAdmitter::Ticket ticket,
                                                 uint64_t min_window_bytes) {
  auto reader = std::make_shared<FileStreamReader>(context, std::move(extents), range);
  reader->StartFirstWindow(std::move(ticket), min_window_bytes);
  return reader;
}

}  // namespace rackfs
