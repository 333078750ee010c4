#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "common/constants.h"
#include "common/status.h"
#include "simulation/harness/simulated_transfer.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

constexpr const char* kDirectory = "/transfers";
// The index of the upload that has published the file.
constexpr const char* kUploadAttribute = "upload_index";

class TransferWorkload final : public Workload {
 public:
  explicit TransferWorkload(WorkloadContext& context) : context_(context) {
    for (size_t index = 0; Target & target : targets_) {
      target.path = absl::StrFormat("%s/%d", kDirectory, index++);
      RewriteSource(target);
    }
  }

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    CO_RETURN_IF_ERROR((co_await client.CreateDirectory(kDirectory)).status());
    for (Target& target : targets_) {
      CO_RETURN_IF_ERROR(co_await UploadFile(client, target, /*is_disturbed=*/false));
    }
    co_return absl::OkStatus();
  }

  Task<> RunOperation(ClientCore& client) override {
    Target& target = random_.ChooseElement(targets_);
    if (random_.DrawBernoulli(0.15)) RewriteSource(target);
    const double choice = random_.GetFraction();
    if (choice < 0.55) {
      (co_await UploadFile(client, target, /*is_disturbed=*/true)).IgnoreError();
    } else if (choice < 0.95) {
      (co_await DownloadFile(client, target, /*is_disturbed=*/true)).IgnoreError();
    } else {
      context_.RecordMutation(co_await AbortUploads(client, target), "abort " + target.path);
    }
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    // The first attempt may only discard a partial result whose source has changed.
    for (Target& target : targets_) {
      for (const auto transfer : {&TransferWorkload::UploadFile, &TransferWorkload::DownloadFile}) {
        if ((co_await (this->*transfer)(client, target, /*is_disturbed=*/false)).ok()) continue;
        CO_RETURN_IF_ERROR(co_await (this->*transfer)(client, target, /*is_disturbed=*/false));
      }
      CO_RETURN_IF_ERROR(co_await AbortUploads(client, target));
      CO_RETURN_IF_ERROR(co_await client.Remove(target.path));
    }
    // The trash now has every file that was ever published.
    for (std::optional<std::string> page_token = ""; page_token;) {
      CO_ASSIGN_OR_RETURN(const TrashPage page, co_await client.ListTrash(kDirectory, *page_token));
      for (const TrashEntry& entry : page.entries) {
        CO_ASSIGN_OR_RETURN(const Buffer bytes,
                            co_await client.ReadFile(FileReference::FromId(entry.file.file_id)));
        CO_RETURN_IF_ERROR(VerifyPublishedFile(entry.file, bytes.GetView()));
        ++GetUpload(entry.file).publication_count;
      }
      page_token = page.next_page_token;
    }
    for (const Upload& upload : uploads_) {
      const int min_count = upload.outcome == Outcome::kApplied ? 1 : 0;
      if (upload.publication_count >= min_count && upload.publication_count <= 1) continue;
      co_return absl::InternalError(absl::StrFormat(
          "upload is lost or duplicated: publication_count=%d", upload.publication_count));
    }
    co_return absl::OkStatus();
  }

 private:
  // A stored path, with the local files that all clients copy to it and from it.
  struct Target {
    std::string path;
    SimulatedSourceFile source;
    SimulatedDestination destination;
    // An upper bound of the stored size. A new source can be far smaller.
    uint64_t max_stored_bytes = 0;
  };

  struct Upload {
    // Of the source at the start.
    Buffer content;
    Outcome outcome = Outcome::kUnknown;
    // Of the acknowledged file, which nothing may change.
    std::optional<uint64_t> version;
    int publication_count = 0;
  };

  void RewriteSource(Target& target) {
    // Most files exceed the size up to which an upload is one call.
    const uint64_t max_size = std::max(context_.GetMaxDataBytes(), 4 * kBlockBytes);
    const uint64_t size = target.source.content.empty() || random_.DrawBernoulli(0.5)
                              ? random_.GetInRange(1, max_size)
                              : target.source.content.size();
    target.source.content = context_.GetPool().GetBytes(DataPool::DrawRange(random_, size));
    ++target.source.change_count;
  }

  // Scales the thresholds to `size`. A disturbed transfer may be stopped at a random byte.
  TransferContext DrawTransferContext(TransferExecutor& executor, uint64_t size,
                                      bool is_disturbed) {
    const auto draw_part = [&] { return size / random_.GetInRange(1, 12) + 1; };
    const uint64_t stop_bytes =
        is_disturbed && random_.DrawBernoulli(0.3) ? random_.GetInRange(0, size) : kToEndOfFile;
    const std::stop_source stop_source;
    const auto report_progress = [=](const TransferProgress& progress) {
      if (progress.completed_bytes >= stop_bytes) std::stop_source(stop_source).request_stop();
    };
    return {executor,
            {.report_progress = report_progress,
             .stop_token = stop_source.get_token(),
             .min_resumable_bytes = random_.GetInRange(1, size * 4 / 3)},
            {.worker_count = random_.GetInRange(1, 4),
             .buffer_bytes = draw_part(),
             .min_parallel_bytes = random_.GetInRange(1, 2 * size),
             .min_segment_bytes = draw_part(),
             .max_segment_bytes = draw_part(),
             .comparison_bytes = draw_part(),
             .head_bytes = draw_part()}};
  }

  Task<absl::Status> UploadFile(ClientCore& client, Target& target, bool is_disturbed) {
    const uint64_t size = target.source.content.size();
    const uint64_t pause_offset =
        is_disturbed && random_.DrawBernoulli(0.3) ? random_.GetBelow(size) : kToEndOfFile;
    const TimePoint pause_end = context_.GetTime() + random_.GetDuration(0s, 8s);
    SimulatedUploadSource source(target.source, [&](uint64_t offset) {
      return SleepUntil(client, offset >= pause_offset ? pause_end : context_.GetTime());
    });
    const PublishOptions options = {
        .path = target.path,
        .overwrite = true,
        .attributes = {{kUploadAttribute, std::to_string(uploads_.size())}}};
    Upload& upload = uploads_.emplace_back(target.source.content);
    target.max_stored_bytes = std::max(target.max_stored_bytes, size);
    const uint64_t previous_count = completed_mutation_count_;
    ++started_mutation_count_;
    const absl::Cleanup count_completion = [this] { ++completed_mutation_count_; };

    SimulatedExecutor executor(client);
    const absl::StatusOr<FileInfo> file =
        co_await UploadToNewFile(DrawTransferContext(executor, size, is_disturbed), source, options,
                                 /*source_identity=*/"source");
    const absl::Status& status = file.status();
    if (file.ok()) upload.version = file->version;
    const bool has_overlapped = started_mutation_count_ > previous_count + 1;
    if (file.ok() && !has_overlapped) target.max_stored_bytes = size;
    if (IsStoppedOrChanged(status) || (has_overlapped && IsRetryable(status))) {
      upload.outcome = Outcome::kNoEffect;
    } else {
      upload.outcome = context_.RecordMutation(status, "upload " + target.path);
    }
    co_return status;
  }

  Task<absl::Status> DownloadFile(ClientCore& client, Target& target, bool is_disturbed) {
    SimulatedDestination& destination = target.destination;
    // An interrupted download has not synced its partial file.
    if (!destination.is_locked && !destination.partial_content.empty() &&
        random_.DrawBernoulli(0.3)) {
      random_.FlipBit(destination.partial_content);
    }
    SimulatedExecutor executor(client);
    SimulatedPartialFile output(destination);
    const absl::StatusOr<FileInfo> file = co_await DownloadToFile(
        DrawTransferContext(executor, target.max_stored_bytes, is_disturbed), target.path, output);
    if (!IsStoppedOrChanged(file.status()) && !absl::IsFailedPrecondition(file.status())) {
      context_.RecordRead(file.status(), "download " + target.path);
    }
    if (file.ok()) {
      context_.ReportViolation(
          VerifyPublishedFile(*file, destination.published_content.value_or("")));
    }
    co_return file.status();
  }

  Task<absl::Status> AbortUploads(ClientCore& client, const Target& target) {
    ++started_mutation_count_;
    const absl::Cleanup count_completion = [this] { ++completed_mutation_count_; };
    CO_ASSIGN_OR_RETURN(const UploadPage page, co_await client.ListUploads());
    std::vector<uint64_t> file_ids;
    for (const UploadEntry& entry : page.entries) {
      if (entry.target_path == target.path) file_ids.push_back(entry.file.file_id);
    }
    co_return co_await client.DiscardStagingFiles(std::move(file_ids));
  }

  static Task<> SleepUntil(ClientCore& client, TimePoint time) {
    co_await client.GetRuntime().SleepUntil(time);
  }

  static bool IsStoppedOrChanged(const absl::Status& status) {
    return absl::IsCancelled(status) || GetReason(status) == ErrorReason::kFileChanged;
  }

  Upload& GetUpload(const FileInfo& file) {
    return uploads_.at(std::stoul(file.attributes.at(kUploadAttribute)));
  }

  absl::Status VerifyPublishedFile(const FileInfo& file, std::string_view bytes) {
    const Upload& upload = GetUpload(file);
    if (upload.outcome == Outcome::kNoEffect) {
      return absl::InternalError(
          absl::StrFormat("failed upload was published: file_id=%d", file.file_id));
    }
    if (bytes != upload.content.GetView()) {
      return absl::InternalError(
          absl::StrFormat("transferred file has wrong bytes: file_id=%d", file.file_id));
    }
    if (upload.version && file.version != *upload.version) {
      return absl::InternalError(absl::StrFormat(
          "published file was written to: file_id=%d expected_version=%d actual_version=%d",
          file.file_id, *upload.version, file.version));
    }
    return absl::OkStatus();
  }

  WorkloadContext& context_;
  SeededRandom& random_ = context_.GetRandom();
  std::array<Target, 2> targets_;
  std::deque<Upload> uploads_;
  // Uploads and aborts. One that overlaps another may fail without any fault.
  uint64_t started_mutation_count_ = 0;
  uint64_t completed_mutation_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateTransferWorkload(WorkloadContext& context) {
  return std::make_unique<TransferWorkload>(context);
}

}  // namespace rackfs
