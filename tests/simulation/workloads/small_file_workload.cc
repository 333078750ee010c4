#include <deque>

#include "common/constants.h"
#include "common/status.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

constexpr uint64_t kMaxFileCount = 150;

class SmallFileWorkload final : public Workload {
 public:
  explicit SmallFileWorkload(WorkloadContext& context) : context_(context) {}

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    return client.SetQuota(kSmallFileTeam, {.max_files = kMaxFileCount});
  }

  Task<> RunOperation(ClientCore& client) override {
    SeededRandom& random = context_.GetRandom();
    const std::string path = absl::StrFormat("/%s/%d", kSmallFileTeam, files_.size());
    File& file =
        files_.emplace_back(path, DataPool::DrawRange(random, random.GetLogUniform(kBlockBytes)));
    const absl::Status status =
        (co_await client.WriteFile({.path = path}, context_.GetPool().GetBytes(file.content)))
            .status();
    if (GetReason(status) == ErrorReason::kQuotaExceeded) {
      file.outcome = Outcome::kNoEffect;
      has_reached_quota_ = true;
      co_return;
    }
    file.outcome = context_.RecordMutation(status, "write " + path);
    if (!status.ok()) co_return;
    const absl::StatusOr<Buffer> bytes = co_await client.ReadFile(path);
    context_.RecordRead(bytes.status(), "read " + path);
    if (bytes.ok()) context_.ReportViolation(VerifyContent(file, *bytes));
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    uint64_t file_count = 0;
    for (const File& file : files_) {
      const absl::StatusOr<Buffer> bytes = co_await client.ReadFile(file.path);
      if (absl::IsNotFound(bytes.status()) && file.outcome != Outcome::kApplied) continue;
      CO_RETURN_IF_ERROR(bytes.status());
      CO_RETURN_IF_ERROR(VerifyContent(file, *bytes));
      ++file_count;
    }
    if (has_reached_quota_ ? file_count == kMaxFileCount : file_count <= kMaxFileCount)
      co_return absl::OkStatus();
    co_return absl::InternalError(absl::StrFormat(
        "quota is not exact: file_count=%d max_file_count=%d", file_count, kMaxFileCount));
  }

 private:
  struct File {
    std::string path;
    ContentRange content;
    Outcome outcome = Outcome::kUnknown;
  };

  absl::Status VerifyContent(const File& file, const Buffer& bytes) const {
    if (file.outcome == Outcome::kNoEffect)
      return absl::InternalError("refused file exists: path=" + file.path);
    if (bytes.GetView() == context_.GetPool().GetBytes(file.content).GetView())
      return absl::OkStatus();
    return absl::InternalError("file has wrong bytes: path=" + file.path);
  }

  WorkloadContext& context_;
  std::deque<File> files_;
  bool has_reached_quota_ = false;
};

}  // namespace

std::unique_ptr<Workload> CreateSmallFileWorkload(WorkloadContext& context) {
  return std::make_unique<SmallFileWorkload>(context);
}

}  // namespace rackfs
