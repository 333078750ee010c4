#include <algorithm>
#include <deque>
#include <optional>

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include "common/status.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

constexpr char kDirectory[] = "/appends";
constexpr uint64_t kMaxFlushCount = 4;

// Returns the bytes that a writer which stopped part-way says it has committed.
std::optional<uint64_t> ParseCommittedBytes(const absl::Status& status) {
  absl::string_view text = status.message();
  uint64_t byte_count = 0;
  if (absl::ConsumePrefix(&text, "the write stopped part-way: committed_bytes=") &&
      absl::SimpleAtoi(text.substr(0, text.find(' ')), &byte_count)) {
    return byte_count;
  }
  return std::nullopt;
}

// Every file is a prefix of a range of the data pool, so a read is checked by its size alone.
class AppendWorkload final : public Workload {
 public:
  explicit AppendWorkload(WorkloadContext& context) : context_(context) {}

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    co_return (co_await client.CreateDirectory(kDirectory)).status();
  }

  Task<> RunOperation(ClientCore& client) override {
    SeededRandom& random = context_.GetRandom();
    if (!files_.empty()) {
      AppendFile& file = files_[files_.size() - random.GetLogUniform(files_.size())];
      if (file.exists && random.DrawBernoulli(0.5)) return ReadFile(client, file);
      if (!file.has_writer && file.max_size < file.content.size())
        return AppendToFile(client, file);
    }
    const uint64_t length = std::min(DataPool::kSize, 4 * context_.GetMaxDataBytes());
    files_.push_back({.path = absl::StrFormat("%s/%d", kDirectory, files_.size()),
                      .content = context_.GetPool().GetBytes(DataPool::DrawRange(random, length))});
    return AppendToFile(client, files_.back());
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    for (AppendFile& file : files_) {
      if (file.exists) {
        co_await ReadFile(client, file);
      } else if (!file.has_writer && (co_await client.GetFileInfo(file.path)).ok()) {
        co_return absl::InternalError("a refused append created its file: path=" + file.path);
      }
    }
    co_return absl::OkStatus();
  }

 private:
  struct AppendFile {
    std::string path;
    Buffer content;
    // The largest size that was acknowledged or read, and the largest that may have been committed.
    uint64_t min_size = 0;
    uint64_t max_size = 0;
    bool exists = false;
    // Stays set after an unknown outcome, since that commit may still be applied.
    bool has_writer = false;
  };

  Task<> AppendToFile(ClientCore& client, AppendFile& file) {
    file.has_writer = true;
    const auto writer = co_await client.OpenAppender(file.path);
    Outcome outcome = context_.RecordMutation(writer.status(), "open_appender path=" + file.path);
    const uint64_t initial_size = file.max_size;
    uint64_t flush_count = context_.GetRandom().GetInRange(1, kMaxFlushCount);
    while (outcome == Outcome::kApplied && flush_count-- > 0) {
      const uint64_t flushed_size = file.max_size;
      absl::Status status = co_await WriteAndFlush(**writer, file, flush_count == 0);
      const std::optional<uint64_t> committed_bytes = ParseCommittedBytes(status);
      const uint64_t end_size = committed_bytes ? initial_size + *committed_bytes : flushed_size;
      // Apart from the prefix that it states, such an error is a refusal.
      if (end_size > flushed_size && absl::IsAborted(status) &&
          GetReason(status) == ErrorReason::kNone) {
        status = absl::UnavailableError(status.message());
      }
      outcome =
          context_.RecordMutation(status, absl::StrFormat("append path=%s offset=%d end=%d",
                                                          file.path, flushed_size, file.max_size));
      if (outcome == Outcome::kNoEffect) file.max_size = end_size;
      file.min_size =
          std::max(file.min_size, outcome == Outcome::kApplied ? file.max_size : end_size);
      file.exists |= file.min_size > 0;
    }
    file.has_writer = outcome == Outcome::kUnknown;
  }

  Task<absl::Status> WriteAndFlush(StreamWriter& writer, AppendFile& file, bool is_last) {
    SeededRandom& random = context_.GetRandom();
    do {
      const uint64_t length = std::min(file.content.size() - file.max_size,
                                       random.GetLogUniform(context_.GetMaxDataBytes()));
      file.max_size += length;
      CO_RETURN_IF_ERROR(co_await writer.Write(file.content.Slice(file.max_size - length, length)));
    } while (random.DrawBernoulli(0.5));
    Task<absl::StatusOr<FileInfo>> flush = is_last ? writer.Close({}) : writer.Flush();
    CO_ASSIGN_OR_RETURN(const FileInfo info, co_await flush);
    if (info.size == file.max_size) co_return absl::OkStatus();
    co_return absl::InternalError(
        absl::StrFormat("wrong size after flush: actual_size=%d", info.size));
  }

  Task<> ReadFile(ClientCore& client, AppendFile& file) {
    const uint64_t min_size = file.min_size;
    const absl::StatusOr<Buffer> bytes = co_await client.ReadFile(file.path);
    context_.RecordRead(bytes.status(), "read path=" + file.path);
    if (!bytes.ok()) co_return;
    const bool is_prefix = file.content.GetView().starts_with(bytes->GetView());
    file.min_size = std::max<uint64_t>(file.min_size, bytes->size());
    if (!is_prefix || bytes->size() < min_size || file.min_size > file.max_size) {
      context_.ReportViolation(absl::InternalError(absl::StrFormat(
          "read of an appended file is wrong: path=%s is_prefix=%d size=%d min_size=%d max_size=%d",
          file.path, is_prefix, bytes->size(), min_size, file.max_size)));
    }
  }

  WorkloadContext& context_;
  std::deque<AppendFile> files_;
};

}  // namespace

std::unique_ptr<Workload> CreateAppendWorkload(WorkloadContext& context) {
  return std::make_unique<AppendWorkload>(context);
}

}  // namespace rackfs
