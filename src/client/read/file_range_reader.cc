#include "client/read/file_range_reader.h"

#include <algorithm>

#include "client/proto_conversion.h"
#include "client/read/read_request.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxRangeBytes = 1 * kGiB;

// A RangeReader looks up this much at once, because the next read is likely to be nearby.
constexpr uint64_t kLookupBytes = 16 * kMiB;

Task<absl::StatusOr<Buffer>> ReadVersion(ClientContext& context,
                                         std::shared_ptr<ExtentCache> extents, FileRange range,
                                         TimePoint start_time) {
  const uint64_t length = GetRangeEnd(range, extents->GetFileInfo().size) - range.offset;
  if (length > kMaxRangeBytes) {
    co_return absl::InvalidArgumentError(absl::StrFormat(
        "the range is too long for one buffer: length=%d limit=%d", length, kMaxRangeBytes));
  }
  CO_ASSIGN_OR_RETURN(const auto stream,
                      co_await StartReadRequest(context, extents, range, start_time));
  Buffer output;
  for (uint64_t offset = 0; offset < length;) {
    CO_ASSIGN_OR_RETURN(const Buffer data, co_await stream->ReadNext());
    if (data.size() == length) co_return data;
    if (offset == 0) output = Buffer::Allocate(length);
    std::ranges::copy(data.GetView(), output.data() + offset);
    offset += data.size();
    // The pieces of a hole never suspend, and would keep the loop for the whole range.
    co_await context.runtime.Yield();
  }
  co_return output;
}

class FileRangeReader : public RangeReader {
 public:
  FileRangeReader(ClientContext& context, std::shared_ptr<ExtentCache> extents)
      : context_(context), file_(extents->GetFileInfo()), extents_(std::move(extents)) {}

  const FileInfo& GetFileInfo() const override { return file_; }

  Task<absl::StatusOr<Buffer>> Read(uint64_t offset, uint64_t length,
                                    std::optional<ContentState> current_state) override {
    return context_.read_limiter.RunOperation(ReadCurrentVersion(offset, length, current_state));
  }

 private:
  Task<absl::StatusOr<Buffer>> ReadCurrentVersion(uint64_t offset, uint64_t length,
                                                  std::optional<ContentState> state) {
    const FileReference file = extents_->GetReference();
    const FileRange range{offset, length};
    const TimePoint start_time = context_.runtime.GetTime();
    if (extents_->FindExtent(offset)) {
      const std::shared_ptr<ExtentCache> extents = extents_;
      const auto data =
          StartTask(context_.runtime, ReadVersion(context_, extents, range, start_time));
      if (!state) {
        proto::QueryRequest request;
        *request.mutable_get_file_info()->mutable_file() = EncodeFileReference(file);
        CO_ASSIGN_OR_RETURN(const auto response, co_await context_.masters.SendQuery(request));
        const proto::FileInfo& current = response.file();
        state = {current.version(), current.rewrite_version(), current.size()};
      }
      const FileInfo& cached = extents->GetFileInfo();
      if (!extents->IsRolledBack() && state->rewrite_version == cached.rewrite_version &&
          GetRangeEnd(range, state->size) == GetRangeEnd(range, cached.size)) {
        absl::StatusOr<Buffer> result = *co_await data.TakeValue();
        if (GetReason(result.status()) != ErrorReason::kFileChanged) co_return result;
      }
    }
    CO_ASSIGN_OR_RETURN(
        const std::shared_ptr<ExtentCache> extents,
        co_await ExtentCache::Open(context_, file, {offset, std::max(length, kLookupBytes)}));
    extents_ = extents;
    absl::StatusOr<Buffer> result = co_await ReadVersion(context_, extents, range, start_time);
    if (GetReason(result.status()) != ErrorReason::kFileChanged) co_return result;
    co_return co_await ReadFileRange(context_, file, range);
  }

  ClientContext& context_;
  const FileInfo file_;
  std::shared_ptr<ExtentCache> extents_;
};

}  // namespace

Task<absl::StatusOr<Buffer>> ReadFileRange(ClientContext& context, FileReference file,
                                           FileRange range) {
  const TimePoint start_time = context.runtime.GetTime();
  const TimePoint deadline = context.GetDeadline();
  while (true) {
    CO_ASSIGN_OR_RETURN(auto extents, co_await ExtentCache::Open(context, file, range));
    absl::StatusOr<Buffer> result =
        co_await ReadVersion(context, std::move(extents), range, start_time);
    if (GetReason(result.status()) != ErrorReason::kFileChanged ||
        context.runtime.GetTime() >= deadline) {
      co_return result;
    }
  }
}

Task<absl::StatusOr<std::shared_ptr<RangeReader>>> OpenRangeReader(ClientContext& context,
                                                                   FileReference file) {
  CO_ASSIGN_OR_RETURN(auto extents, co_await ExtentCache::Open(context, file, {0, kLookupBytes}));
  co_return std::make_shared<FileRangeReader>(context, std::move(extents));
}

}  // namespace rackfs
