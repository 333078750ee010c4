#include "client/write/small_file_writer.h"

#include "client/proto_conversion.h"
#include "client/write/write_admission.h"

namespace rackfs {
namespace {

// Files queue, and so form a batch, only while this many frames are in flight.
constexpr size_t kMaxFrameCount = 2;
// After this long a batch starts regardless, so that a stalled chain delays no other.
constexpr Duration kMaxQueueTime = 10ms;

}  // namespace

SmallFileWriter::SmallFileWriter(ClientContext& context)
    : context_(context), frame_slots_(context.runtime, kMaxFrameCount) {}

Task<absl::StatusOr<FileInfo>> SmallFileWriter::WriteFile(PublishOptions target, Buffer data,
                                                          std::stop_token stop_token) {
  proto::Commit commit;
  *commit.mutable_create() = EncodePublishOptions(target);
  return CommitData(std::move(commit), std::move(data), std::move(stop_token));
}

Task<absl::StatusOr<FileInfo>> SmallFileWriter::CommitData(proto::Commit commit, Buffer data,
                                                           std::stop_token stop_token) {
  const RequestAdmitter::Ticket operation = context_.write_admitter.StartOperation();
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit memory, co_await context_.memory.writes.AcquireBytes(
                                                          data.size(), /*is_continuation=*/false));
  const Promise<absl::StatusOr<proto::MutationResponse>> promise(context_.runtime);
  if (queue_.empty()) context_.runtime.Spawn(WriteNextBatch());
  queue_.push_back({.data = std::move(data),
                    .commit = std::move(commit),
                    .response = promise,
                    .stop_token = std::move(stop_token)});
  CO_ASSIGN_OR_RETURN(const auto response, *co_await promise.TakeValue());
  co_return DecodeFileInfo(response.file());
}

Task<> SmallFileWriter::WriteNextBatch() {
  Runtime& runtime = context_.runtime;
  Semaphore::Permit slot = co_await frame_slots_.Acquire(1, runtime.GetTime() + kMaxQueueTime);
  std::vector<File> batch = TakeBatch();
  if (!queue_.empty()) runtime.Spawn(WriteNextBatch());

  std::vector<Buffer> parts;
  parts.reserve(batch.size());
  for (const File& file : batch) parts.push_back(file.data);
  const Buffer frame = Buffer::Concatenate(parts);
  absl::StatusOr<RequestAdmitter::Ticket> admission = co_await AdmitWrite(context_, frame.size());
  if (!admission.ok()) {
    for (const File& file : batch) file.response.SetValue(admission.status());
    co_return;
  }
  const auto pipeline = std::make_shared<WritePipeline>(context_);
  pipeline->AddData(frame);
  co_await pipeline->WaitUntilDurable(frame.size(), kNoDeadline);
  admission->reset();
  slot.reset();

  TaskGroup commits(runtime);
  uint64_t offset = 0;
  for (File& file : batch) {
    const FileRange range{std::exchange(offset, offset + file.data.size()), file.data.size()};
    commits.Spawn(CommitFile(*pipeline, range, std::move(file)));
  }
  co_await commits.Join();
  pipeline->Cancel();
}

std::vector<SmallFileWriter::File> SmallFileWriter::TakeBatch() {
  std::vector<File> batch;
  for (uint64_t batch_bytes = 0;
       !queue_.empty() && batch_bytes + queue_.front().data.size() <= kFrameBytes;
       queue_.pop_front()) {
    batch_bytes += queue_.front().data.size();
    batch.push_back(std::move(queue_.front()));
  }
  return batch;
}

Task<> SmallFileWriter::CommitFile(WritePipeline& pipeline, FileRange range, File file) {
  if (file.stop_token.stop_requested()) {
    file.response.SetValue(absl::CancelledError("the write was stopped"));
    co_return;
  }
  auto response = co_await pipeline.CommitFrameRange(file.commit, range);
  if (GetReason(response.status()) == ErrorReason::kChunkSealed &&
      !file.stop_token.stop_requested()) {
    response =
        co_await WriteReservedBytes(context_, {std::move(file.data)}, std::move(file.commit));
  }
  file.response.SetValue(std::move(response));
}

}  // namespace rackfs
