#include "paxos/storage/snapshot_io.h"

#include "common/constants.h"
#include "common/status.h"
#include "runtime/synchronization.h"

namespace rackfs::paxos {
namespace {

constexpr size_t kReadBytes = 4 * kMiB;

// Bounds the dirty pages behind which a sync of the log can queue.
constexpr uint64_t kSyncIntervalBytes = 1 * kMiB;

// Returns the result of `work`, which runs on a worker thread and must own its data.
template <typename Work>
Task<std::invoke_result_t<Work>> OffloadForResult(Runtime& runtime, Work work) {
  const auto result = std::make_shared<std::invoke_result_t<Work>>();
  co_await runtime.Offload([result, work = std::move(work)] { *result = work(); });
  co_return std::move(*result);
}

// A file that is written sequentially.
class OutputFile {
 public:
  OutputFile(Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  Task<absl::Status> Append(std::vector<Buffer> parts) {
    if (!file_) {
      CO_ASSIGN_OR_RETURN(file_,
                          co_await disk_.OpenFile(path_, {.mode = OpenMode::kCreateOrTruncate}));
    }
    const uint64_t offset = size_;
    for (const Buffer& part : parts) size_ += part.size();
    CO_RETURN_IF_ERROR(co_await file_->Write(offset, std::move(parts)));
    if (size_ / kSyncIntervalBytes == offset / kSyncIntervalBytes) co_return absl::OkStatus();
    co_return co_await file_->Sync();
  }

  // Syncs the file if `result` is OK, and removes it otherwise.
  Task<absl::StatusOr<SnapshotInfo>> Finish(absl::StatusOr<SnapshotInfo> result) {
    if (result.ok()) {
      if (const absl::Status status = co_await file_->Sync(); !status.ok()) result = status;
    }
    if (!result.ok() && file_) (co_await disk_.RemoveFile(path_)).IgnoreError();
    co_return result;
  }

 private:
  Disk& disk_;
  std::string path_;
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
};

Task<absl::StatusOr<SnapshotInfo>> EncodeAll(Runtime& runtime,
                                             std::shared_ptr<SnapshotEncoder> encoder,
                                             OutputFile& output,
                                             std::function<void()> on_progress) {
  const auto encode_piece = [encoder] { return encoder->EncodePiece(); };
  std::vector<Buffer> parts = co_await OffloadForResult(runtime, encode_piece);
  while (!parts.empty()) {
    const auto next_parts = StartTask(runtime, OffloadForResult(runtime, encode_piece));
    CO_RETURN_IF_ERROR(co_await output.Append(std::move(parts)));
    on_progress();
    parts = (co_await next_parts.TakeValue()).value_or(std::vector<Buffer>());
  }
  co_return encoder->GetInfo();
}

Task<absl::StatusOr<Buffer>> ReadAndStore(SnapshotSource source, uint64_t offset,
                                          OutputFile& output) {
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await source(offset));
  if (!bytes.empty()) CO_RETURN_IF_ERROR(co_await output.Append({bytes}));
  co_return bytes;
}

}  // namespace

SnapshotSource MakeFileSource(std::shared_ptr<File> file) {
  return [file = std::move(file)](uint64_t offset) { return file->Read(offset, kReadBytes); };
}

SnapshotDownload::SnapshotDownload(Runtime& runtime, RpcClient& rpc_client, Options options)
    : runtime_(runtime), rpc_client_(rpc_client), options_(std::move(options)) {
  *request_.mutable_envelope() = options_.envelope;
  request_.set_minimum_index(options_.minimum_index);
}

Task<absl::StatusOr<SnapshotInfo>> SnapshotDownload::Run(std::shared_ptr<SnapshotLoader> loader,
                                                         Disk& disk, std::string path) {
  const absl::StatusOr<SnapshotInfo> info = co_await CopySnapshot(
      runtime_, [this](uint64_t offset) { return ReadPiece(offset); }, std::move(loader), disk,
      std::move(path));
  if (absl::IsDataLoss(info.status())) {
    request_.set_damaged_file_id(request_.file_id());
    (co_await ReadPiece(0)).IgnoreError();
  }
  co_return info;
}

Task<absl::StatusOr<Buffer>> SnapshotDownload::ReadPiece(uint64_t offset) {
  co_await runtime_.SleepUntil(next_read_time_);
  const TimePoint start_time = runtime_.GetTime();
  request_.set_offset(offset);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await rpc_client_.Call(
                          kReadSnapshotMethod, options_.address, request_,
                          {.deadline = start_time + options_.timeout, .lane = kSnapshotLane}));
  request_.set_file_id(reply.header.file_id());
  next_read_time_ = start_time + FromSeconds(static_cast<double>(reply.payload.size()) /
                                             static_cast<double>(options_.bytes_per_second));
  co_return reply.payload;
}

Task<absl::StatusOr<SnapshotInfo>> WriteSnapshot(Runtime& runtime, SnapshotInfo info,
                                                 std::unique_ptr<SnapshotReader> reader, Disk& disk,
                                                 std::string path,
                                                 std::function<void()> on_progress) {
  OutputFile output(disk, std::move(path));
  auto encoder = std::make_shared<SnapshotEncoder>(std::move(info), std::move(reader));
  co_return co_await output.Finish(
      co_await EncodeAll(runtime, std::move(encoder), output, std::move(on_progress)));
}

Task<absl::StatusOr<SnapshotInfo>> LoadSnapshot(Runtime& runtime, SnapshotSource source,
                                                std::shared_ptr<SnapshotLoader> loader) {
  const auto parser = std::make_shared<SnapshotParser>(std::move(loader));
  uint64_t offset = 0;
  absl::StatusOr<Buffer> piece = co_await source(offset);
  while (piece.ok() && !piece->empty()) {
    offset += piece->size();
    const auto parse_status =
        StartTask(runtime, OffloadForResult(runtime, [parser, bytes = *piece] {
                    return parser->AddBytes(bytes.GetView());
                  }));
    piece = co_await source(offset);
    CO_RETURN_IF_ERROR((co_await parse_status.TakeValue()).value_or(absl::OkStatus()));
  }
  CO_RETURN_IF_ERROR(piece.status());
  co_return co_await OffloadForResult(runtime, [parser] { return parser->Finish(); });
}

Task<absl::StatusOr<SnapshotInfo>> CopySnapshot(Runtime& runtime, SnapshotSource source,
                                                std::shared_ptr<SnapshotLoader> loader, Disk& disk,
                                                std::string path) {
  OutputFile output(disk, std::move(path));
  const auto read_and_store = [&](uint64_t offset) { return ReadAndStore(source, offset, output); };
  co_return co_await output.Finish(
      co_await LoadSnapshot(runtime, read_and_store, std::move(loader)));
}

}  // namespace rackfs::paxos
