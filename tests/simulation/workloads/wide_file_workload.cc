#include <algorithm>
#include <deque>
#include <optional>

#include "common/status.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

constexpr char kDirectory[] = "/wide";
constexpr size_t kMaxFileCount = 12;
constexpr uint64_t kMaxFileBytes = 2 * DataPool::kSize;

std::string ReplaceRange(std::string content, uint64_t offset, std::string_view bytes) {
  return content.replace(offset, bytes.size(), bytes);
}

// Each file has one writer at a time. A write that fails may have stored a prefix, and is the last
// one of its file.
class WideFileWorkload final : public Workload {
 public:
  explicit WideFileWorkload(WorkloadContext& context) : context_(context) {}

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    CO_RETURN_IF_ERROR((co_await client.CreateDirectory(kDirectory)).status());
    co_await CreateFile(client);
    co_return absl::OkStatus();
  }

  Task<> RunOperation(ClientCore& client) override {
    SeededRandom& random = context_.GetRandom();
    File& file = files_[random.GetInRange(0, files_.size() - 1)];
    const bool may_add_file = files_.size() < kMaxFileCount;
    if (may_add_file && random.DrawBernoulli(0.1)) return CreateFile(client);
    if (!file.exists || file.pending_write || random.DrawBernoulli(0.4)) {
      return ReadFile(client, file);
    }
    if (may_add_file && random.DrawBernoulli(0.2)) return CreateSnapshot(client, file);
    if (file.content.size() <= kMaxFileBytes - DataPool::kSize && random.DrawBernoulli(0.5)) {
      return WriteRange(client, file, file.content.size());
    }
    return WriteRange(client, file, random.GetInRange(0, file.content.size() / 2));
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    for (File& file : files_) co_await ReadFile(client, file);
    co_return absl::OkStatus();
  }

 private:
  struct PendingWrite {
    uint64_t offset = 0;
    Buffer data;
  };
  struct File {
    std::string path;
    std::string content;
    // True once the creation has been acknowledged.
    bool exists = false;
    // Neither acknowledged nor refused. It is empty while a snapshot of the file is pending.
    std::optional<PendingWrite> pending_write;
    uint64_t started_write_count = 0;
  };

  Buffer DrawData() {
    SeededRandom& random = context_.GetRandom();
    const uint64_t length = random.GetInRange(DataPool::kSize / 8, DataPool::kSize * 7 / 8);
    return context_.GetPool().GetBytes(DataPool::DrawRange(random, length));
  }

  File& AddFile(std::string content) {
    return files_.emplace_back(File{.path = absl::StrFormat("%s/%d", kDirectory, files_.size()),
                                    .content = std::move(content)});
  }

  static Task<absl::Status> WriteAndClose(std::shared_ptr<StreamWriter> writer, Buffer data) {
    CO_RETURN_IF_ERROR(co_await writer->Write(std::move(data)));
    co_return (co_await writer->Close({})).status();
  }

  Task<> CreateFile(ClientCore& client) {
    const Buffer data = DrawData();
    File& file = AddFile(std::string(data.GetView()));
    const absl::Status status =
        co_await WriteAndClose(client.CreateFile({.path = file.path}), data);
    file.exists = context_.RecordMutation(status, "create path=" + file.path) == Outcome::kApplied;
  }

  Task<> CreateSnapshot(ClientCore& client, File& source) {
    source.pending_write = PendingWrite{};
    File& snapshot = AddFile(source.content);
    const auto result = co_await client.CreateSnapshot(source.path, snapshot.path);
    const Outcome outcome =
        context_.RecordMutation(result.status(), "snapshot path=" + snapshot.path);
    snapshot.exists = outcome == Outcome::kApplied;
    if (outcome != Outcome::kUnknown) source.pending_write.reset();
  }

  // Appends if `offset` is the size of the file.
  Task<> WriteRange(ClientCore& client, File& file, uint64_t offset) {
    const Buffer data = DrawData();
    file.pending_write = {offset, data};
    ++file.started_write_count;
    absl::StatusOr<std::shared_ptr<StreamWriter>> writer;
    if (offset == file.content.size()) {
      writer = co_await client.OpenAppender(file.path);
    } else {
      writer = client.OpenWriterAt(file.path, offset);
    }
    absl::Status status = writer.status();
    if (writer.ok()) status = co_await WriteAndClose(*std::move(writer), data);
    // The writer has stopped after a prefix.
    if (absl::IsAborted(status) && GetReason(status) == ErrorReason::kNone) {
      status = WithReason(status, ErrorReason::kOutcomeUnknown);
    }
    const Outcome outcome = context_.RecordMutation(
        status,
        absl::StrFormat("write path=%s offset=%d length=%d", file.path, offset, data.size()));
    if (outcome == Outcome::kApplied) {
      file.content = ReplaceRange(std::move(file.content), offset, data.GetView());
    }
    // A full disk is not retryable, so it says nothing about the prefix.
    if (status.ok() || IsRetryable(status)) file.pending_write.reset();
  }

  static bool IsPermittedContent(const File& file, std::string_view actual) {
    if (!file.pending_write) return actual == file.content;
    const auto& [offset, data] = *file.pending_write;
    if (actual.size() < offset) return false;
    const std::string_view bytes = data.GetView();
    const auto prefix_end = std::ranges::mismatch(bytes, actual.substr(offset)).in1;
    return actual == ReplaceRange(file.content, offset, {bytes.begin(), prefix_end});
  }

  Task<> ReadFile(ClientCore& client, File& file) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `file` changes during the read.
    const File initial_state = file;
    const absl::StatusOr<Buffer> bytes = co_await client.ReadFile(file.path);
    if (absl::IsNotFound(bytes.status()) && !initial_state.exists) co_return;
    // The other workloads check reads that overlap the start of a write.
    if (file.started_write_count != initial_state.started_write_count) co_return;
    if (initial_state.pending_write && GetReason(bytes.status()) == ErrorReason::kFileChanged) {
      co_return;
    }
    context_.RecordRead(bytes.status(), "read path=" + file.path);
    if (bytes.ok() && !IsPermittedContent(initial_state, bytes->GetView())) {
      context_.ReportViolation(absl::InternalError(
          absl::StrFormat("read of a wide file is wrong: path=%s expected_size=%d actual_size=%d",
                          file.path, initial_state.content.size(), bytes->size())));
    }
  }

  WorkloadContext& context_;
  std::deque<File> files_;
};

}  // namespace

std::unique_ptr<Workload> CreateWideFileWorkload(WorkloadContext& context) {
  return std::make_unique<WideFileWorkload>(context);
}

}  // namespace rackfs
