#include "client/transfer/upload.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <utility>
#include <vector>

#include <absl/hash/hash.h>
#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include "client/content_digest.h"
#include "client/transfer/segment_scheduler.h"
#include "client/write/file_stream_writer.h"
#include "client/write/small_file_writer.h"
#include "common/coverage_probe.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

// The staging file of a resumable upload has this prefix in its key, and this attribute. The number
// is the version of the protocol: clients of different versions must not share a staging file.
constexpr const char* kStagingKeyPrefix = "rackfs-upload-2/";
constexpr const char* kFingerprintAttribute = "source-fingerprint";
// The UploadSource::GetFingerprintScope() of all uploads that have written to the staging file.
// Absent if they differ.
constexpr const char* kScopeAttribute = "source-scope";

// Each pass after the first replaces the ranges that were lost during the previous one.
constexpr int kMaxPassCount = 3;

// A sequential source is read on while the event loop sends a burst. A pipe holds only one buffer.
constexpr size_t kMaxPendingWriteCount = 8;

std::string GetStagingKey(const std::string& source_identity, const std::string& target_path) {
  const std::string identity = source_identity + '\0' + target_path;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest = {};
  SHA256(reinterpret_cast<const unsigned char*>(identity.data()), identity.size(), digest.data());
  return kStagingKeyPrefix +
         absl::BytesToHexString({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

// Whatever has happened to the staging file, the target is untouched.
absl::Status DescribeUnpublishedError(const absl::Status& error) {
  const bool is_interruption = GetReason(error) == ErrorReason::kOutcomeUnknown ||
                               (absl::IsAborted(error) && GetReason(error) == ErrorReason::kNone);
  return is_interruption ? MakeInterruptedUploadError(error) : error;
}

// False if the staged bytes are obsolete, or occupy the quota or space whose lack caused `error`.
bool AllowsResumption(const absl::Status& error) {
  const ErrorReason reason = GetReason(error);
  return reason != ErrorReason::kFileChanged && reason != ErrorReason::kQuotaExceeded &&
         reason != ErrorReason::kNoSpace;
}

bool HasAttribute(const FileInfo& file, const std::string& key, const std::string& value) {
  const auto attribute = file.attributes.find(key);
  return attribute != file.attributes.end() && attribute->second == value;
}

Task<absl::Status> FailWriter(std::shared_ptr<StreamWriter> writer, absl::Status error) {
  writer->Fail(error);
  co_return absl::OkStatus();
}

// Adds the condition that `target.path` keeps its present file and content, or stays absent.
// `target` must outlive the call.
Task<absl::Status> ExpectPresentEntry(TransferExecutor& executor, PublishOptions& target) {
  const absl::StatusOr<FileInfo> file =
      co_await executor.StartOperation(executor.GetCore().GetFileInfo(target.path));
  if (!file.ok() && !absl::IsNotFound(file.status())) co_return file.status();
  target.expected_file_id = file.ok() ? file->file_id : 0;
  if (file.ok() && !target.expected_version) target.expected_version = file->version;
  ExpectNoRemoval(file.status(), target);
  co_return absl::OkStatus();
}

using RangeSource = SegmentScheduler::RangeSource;

// Removes up to `max_bytes` from the start of `range`, which must outlive the task.
Task<absl::StatusOr<FileRange>> TakePrefix(FileRange& range, uint64_t max_bytes) {
  const FileRange prefix = {range.offset, std::min(max_bytes, range.length)};
  range = {range.offset + prefix.length, range.length - prefix.length};
  co_return prefix;
}

// The hash is not a CRC32C, which misses every change of a block that contains its own CRC32C.
struct UploadedRange {
  FileRange range;
  size_t hash = 0;
  // Set once a second read has had the same hash.
  std::optional<uint32_t> verified_crc32c;
};

class Upload {
 public:
  Upload(const TransferContext& context, UploadSource& source)
      : context_(context), source_(source) {
    if (context.options.digest_algorithm) digest_.emplace(*context.options.digest_algorithm);
  }

  Task<absl::StatusOr<FileInfo>> WriteInOneCall(PublishOptions target) {
    CO_ASSIGN_OR_RETURN(Buffer data, co_await ReadForUpload(0, size_));
    CO_RETURN_IF_ERROR(state_.RecordProgress(size_));
    if (needs_verification_) CO_RETURN_IF_ERROR(co_await VerifySourceContent());
    CO_RETURN_IF_ERROR(CheckSourceUnchanged());
    target.attributes = AddDigestAttribute(std::move(target.attributes));
    co_return co_await executor_.StartOperation(
        core_.WriteFile(std::move(target), std::move(data), context_.options.stop_token));
  }

  Task<absl::StatusOr<FileInfo>> WriteSequentially(std::shared_ptr<StreamWriter> writer) {
    CO_RETURN_IF_ERROR(state_.RecordProgress(0));
    FileRange remainder = {0, size_};
    const RangeSource take_range = [&] {
      return TakePrefix(remainder, context_.tuning.buffer_bytes);
    };
    absl::StatusOr<FileInfo> file =
        co_await WriteRange(take_range, std::move(writer), /*is_whole_file=*/true);
    if (file.ok()) co_return file;
    co_return DescribeInputState(file.status());
  }

  // A source of unknown size cannot be read again.
  absl::Status DescribeInputState(const absl::Status& error) const {
    return description_.size ? error : MarkInputConsumed(error, description_.name);
  }

  // `staging_key` is empty unless the upload is resumable.
  Task<absl::StatusOr<FileInfo>> WriteInSegments(PublishOptions target, std::string staging_key) {
    // Only the verification reads the segments in order.
    if (digest_) needs_verification_ = true;
    const std::string scope = source_.GetFingerprintScope();
    const Attributes attributes = {{kFingerprintAttribute, description_.fingerprint},
                                   {kScopeAttribute, scope}};
    const absl::StatusOr<FileInfo> staging_file = co_await executor_.StartOperation(
        core_.CreateStagingFile({target, staging_key, attributes}));
    if (!staging_file.ok()) co_return DescribeUnpublishedError(staging_file.status());
    absl::StatusOr<FileInfo> result;
    if (HasAttribute(*staging_file, kFingerprintAttribute, description_.fingerprint)) {
      has_other_scope_ = !HasAttribute(*staging_file, kScopeAttribute, scope);
      needs_verification_ |= has_other_scope_;
      result = co_await FillAndPublish(staging_file->file_id, std::move(target));
    } else {
      RACKFS_COVERAGE_PROBE("upload.source_changed_before_resumption");
      result = MakeSourceChangedError(
          "has changed since its upload was interrupted; the partial upload is discarded, and the "
          "next one starts over");
    }
    if (!result.ok() && (staging_key.empty() || !AllowsResumption(result.status()))) {
      // A staging file that this fails to discard expires.
      co_await executor_.RunCleanup(core_.DiscardStagingFiles({staging_file->file_id}));
    }
    co_return result;
  }

 private:
  Task<absl::StatusOr<FileInfo>> FillAndPublish(FileId staging_id, PublishOptions target) {
    const absl::StatusOr<uint64_t> version = co_await FillStagingFile(staging_id);
    if (absl::IsNotFound(version.status())) {
      RACKFS_COVERAGE_PROBE("upload.superseded");
      co_return MakeInterruptedUploadError(version.status());
    }
    if (!version.ok()) co_return DescribeUnpublishedError(version.status());
    const FileReference staging_file = FileReference::FromId(staging_id);
    if (needs_verification_) {
      const auto checksum = co_await executor_.StartOperation(core_.ComputeChecksum(staging_file));
      if (absl::IsCancelled(checksum.status())) co_return checksum.status();
      if (!checksum.ok()) co_return MakeInterruptedUploadError(checksum.status());
      CO_RETURN_IF_ERROR(co_await VerifySourceContent(*checksum));
      target.attributes = AddDigestAttribute(std::move(target.attributes));
    }
    // Every byte of that version, whichever upload has staged it, was read before this check.
    CO_RETURN_IF_ERROR(CheckSourceUnchanged());

    // Unlike a publication, a concatenation checks the version of the staging file.
    absl::StatusOr<FileInfo> file = co_await executor_.StartOperation(
        core_.Concatenate({{staging_file, {0, size_}, *version}}, std::move(target), {staging_id},
                          context_.options.stop_token));
    if (absl::IsNotFound(file.status()) || GetReason(file.status()) == ErrorReason::kFileChanged) {
      // The error concerns either the target or the staging file.
      const auto current = co_await executor_.StartOperation(core_.GetFileInfo(staging_file));
      if (!current.ok() || current->version != *version) {
        co_return MakeInterruptedUploadError(file.status());
      }
    }
    co_return file;
  }

  // Returns a version of the staging file in which no range is missing.
  Task<absl::StatusOr<uint64_t>> FillStagingFile(FileId file_id) {
    const FileReference file = FileReference::FromId(file_id);
    if (has_other_scope_) {
      const FileUpdate update = {.removed_attribute_keys = {kScopeAttribute}};
      CO_RETURN_IF_ERROR(
          (co_await executor_.StartOperation(core_.UpdateFile(file, update))).status());
    }
    if (!description_.holes.empty()) {
      CO_RETURN_IF_ERROR((co_await executor_.StartOperation(core_.Truncate(file, size_))).status());
    }
    for (int pass_count = 0;; ++pass_count) {
      CO_ASSIGN_OR_RETURN(const FileGaps gaps,
                          co_await executor_.StartOperation(core_.FindFileGaps(file_id)));
      std::vector<FileRange> ranges = ListMissingRanges(gaps, size_, description_.holes);
      if (pass_count == 0) {
        const uint64_t present_bytes = size_ - SumRangeLengths(ranges);
        if (present_bytes > 0) RACKFS_COVERAGE_PROBE("upload.resumed");
        CO_RETURN_IF_ERROR(state_.RecordProgress(present_bytes, /*is_resumed=*/true));
      }
      if (ranges.empty()) co_return gaps.file.version;
      if (pass_count == kMaxPassCount) {
        co_return absl::AbortedError(absl::StrFormat(
            "staged data keeps being lost: pass_count=%d offset=%d", pass_count, ranges[0].offset));
      }
      SegmentScheduler scheduler(context_, state_, ranges,
                                 std::bind_front(&Upload::WriteSegment, this, file_id));
      CO_RETURN_IF_ERROR(co_await scheduler.WriteSegments());
    }
  }

  Task<absl::Status> WriteSegment(FileId file_id, uint64_t offset, RangeSource take_range) {
    const auto writer = executor_.BindToRuntime(core_.OpenSegmentWriter(file_id, offset));
    co_return (co_await WriteRange(std::move(take_range), writer, /*is_whole_file=*/false))
        .status();
  }

  Task<absl::StatusOr<FileInfo>> WriteRange(RangeSource take_range,
                                            std::shared_ptr<StreamWriter> writer,
                                            bool is_whole_file) {
    absl::StatusOr<FileInfo> file =
        co_await CopyRange(std::move(take_range), writer, is_whole_file);
    // A stop request ends only the wait for a call of the writer, which would still publish.
    if (!file.ok()) co_await executor_.RunCleanup(FailWriter(std::move(writer), file.status()));
    co_return file;
  }

  // Reads each buffer while the writer takes the previous ones, and closes the writer.
  Task<absl::StatusOr<FileInfo>> CopyRange(RangeSource take_range,
                                           std::shared_ptr<StreamWriter> writer,
                                           bool is_whole_file) {
    const size_t max_pending_count = is_whole_file ? kMaxPendingWriteCount : 1;
    std::deque<Task<absl::Status>> pending_writes;
    while (true) {
      CO_ASSIGN_OR_RETURN(const FileRange range, co_await take_range());
      if (range.length == 0) break;
      CO_ASSIGN_OR_RETURN(const Buffer data, co_await ReadForUpload(range.offset, range.length));
      if (pending_writes.size() == max_pending_count) {
        CO_RETURN_IF_ERROR(co_await pending_writes.front());
        pending_writes.pop_front();
      }
      pending_writes.push_back(executor_.StartOperation(writer->Write(data), writer));
      CO_RETURN_IF_ERROR(state_.RecordProgress(data.size()));
      if (data.size() < range.length) break;
    }
    if (is_whole_file && needs_verification_) CO_RETURN_IF_ERROR(co_await VerifySourceContent());
    CO_RETURN_IF_ERROR(CheckSourceUnchanged());
    Attributes attributes = is_whole_file ? AddDigestAttribute({}) : Attributes();
    // Also returns the error of the last write.
    co_return co_await executor_.StartOperation(writer->Close(std::move(attributes)), writer);
  }

  // Returns fewer than `length` bytes only at the end of a source of unknown size.
  Task<absl::StatusOr<Buffer>> ReadSource(uint64_t offset, uint64_t length) {
    CO_ASSIGN_OR_RETURN(Buffer data, co_await source_.ReadBytes(offset, length));
    if (description_.size && data.size() < length) {
      co_return MakeSourceChangedError("shrank during the upload");
    }
    co_return data;
  }

  Task<absl::StatusOr<Buffer>> ReadForUpload(uint64_t offset, uint64_t length) {
    CO_ASSIGN_OR_RETURN(Buffer data, co_await ReadSource(offset, length));
    if (needs_verification_) {
      const UploadedRange uploaded = {{offset, length}, absl::HashOf(data.GetView())};
      const MutexLock lock(mutex_);
      uploaded_ranges_.push_back(uploaded);
    } else if (digest_) {
      digest_->AddBytes(data.GetView());
    }
    co_return data;
  }

  // Call once, after the last pass over the source.
  Attributes AddDigestAttribute(Attributes attributes) {
    if (!digest_) return attributes;
    Attributes result = digest_->FinishAttribute();
    result.merge(attributes);
    return result;
  }

  std::vector<UploadedRange> TakeUploadedRanges() {
    const MutexLock lock(mutex_);
    std::ranges::sort(uploaded_ranges_, {}, [](const auto& entry) { return entry.range.offset; });
    return std::exchange(uploaded_ranges_, {});
  }

  // Verifies the ranges from `next_index` on, beside other calls. Stops at any problem, which
  // VerifySourceContent() then finds again. The arguments must outlive the task.
  Task<> VerifyRanges(std::vector<UploadedRange>& ranges, std::atomic<size_t>& next_index) {
    for (size_t index = next_index++; index < ranges.size(); index = next_index++) {
      UploadedRange& uploaded = ranges[index];
      const auto data = co_await ReadSource(uploaded.range.offset, uploaded.range.length);
      if (!data.ok() || absl::HashOf(data->GetView()) != uploaded.hash ||
          !state_.RecordProgress(0).ok()) {
        next_index = ranges.size();
      } else {
        uploaded.verified_crc32c = ComputeCrc32c(data->GetView());
      }
    }
  }

  // If two passes have read the same bytes, the source had that content between them. `staged`
  // describes a staging file, to which other uploads may have written too.
  Task<absl::Status> VerifySourceContent(std::optional<FileChecksum> staged = std::nullopt) {
    const absl::Status difference = MakeSourceChangedError("changed during the upload");
    std::vector<UploadedRange> ranges = TakeUploadedRanges();
    // A digest needs the bytes in order.
    if (!digest_ && size_ >= context_.tuning.min_parallel_bytes) {
      std::atomic<size_t> next_index = 0;
      co_await executor_.RunWorkers(context_.tuning.max_upload_worker_count,
                                    [&] { return VerifyRanges(ranges, next_index); });
    }
    ranges.push_back({{size_, 0}, absl::HashOf(std::string_view())});
    uint64_t offset = 0;
    uint32_t crc32c = 0;
    const auto add_verified_bytes = [&](std::string_view bytes) {
      crc32c = ExtendCrc32c(crc32c, bytes);
      if (digest_) digest_->AddBytes(bytes);
      offset += bytes.size();
    };
    for (const auto& [range, hash, verified_crc32c] : ranges) {
      while (offset < range.offset) {
        const uint64_t length = std::min(context_.tuning.comparison_bytes, range.offset - offset);
        const absl::StatusOr<Buffer> resumed = co_await executor_.StartOperation(
            core_.ReadFile(FileReference::FromId(staged->file.file_id), {offset, length}));
        if (absl::IsCancelled(resumed.status())) co_return resumed.status();
        if (!resumed.ok()) co_return MakeInterruptedUploadError(resumed.status());
        CO_ASSIGN_OR_RETURN(const Buffer data, co_await ReadSource(offset, length));
        if (data.GetView() != resumed->GetView()) co_return difference;
        add_verified_bytes(data.GetView());
      }
      if (verified_crc32c && offset == range.offset) {
        crc32c = CombineCrc32c(crc32c, *verified_crc32c, range.length);
        offset += range.length;
        continue;
      }
      CO_ASSIGN_OR_RETURN(const Buffer data, co_await ReadSource(range.offset, range.length));
      if (absl::HashOf(data.GetView()) != hash) co_return difference;
      // A range that was lost and uploaded again overlaps others.
      add_verified_bytes(data.GetView().substr(std::min(offset - range.offset, range.length)));
      CO_RETURN_IF_ERROR(state_.RecordProgress(0));
    }
    co_return !staged || staged->crc32c == crc32c ? absl::OkStatus() : difference;
  }

  absl::Status CheckSourceUnchanged() const {
    if (!description_.size) return absl::OkStatus();
    ASSIGN_OR_RETURN(const std::string fingerprint, source_.GetFingerprint());
    if (fingerprint == description_.fingerprint) return absl::OkStatus();
    RACKFS_COVERAGE_PROBE("upload.source_changed");
    return MakeSourceChangedError("changed during the upload");
  }

  absl::Status MakeSourceChangedError(std::string_view change) const {
    return WithReason(absl::AbortedError(absl::StrFormat("%s %s", description_.name, change)),
                      ErrorReason::kFileChanged);
  }

  const TransferContext& context_;
  UploadSource& source_;
  TransferExecutor& executor_ = context_.executor;
  ClientCore& core_ = executor_.GetCore();
  const UploadSource::Description description_ = source_.GetDescription();
  const uint64_t size_ = description_.size.value_or(kToEndOfFile);
  // The next two change only before the workers start.
  bool needs_verification_ = description_.needs_verification;
  bool has_other_scope_ = false;
  // Receives the bytes of the verification if there is one, and otherwise those of the upload.
  std::optional<DigestBuilder> digest_;
  TransferState state_{context_, description_.size};
  Mutex mutex_;
  // Empty unless the source needs verification.
  std::vector<UploadedRange> uploaded_ranges_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace

Task<absl::StatusOr<FileInfo>> UploadToNewFile(TransferContext context, UploadSource& source,
                                               PublishOptions target, std::string source_identity) {
  Upload upload(context, source);
  // The upload may be suspended and repeated.
  if (target.overwrite && !target.expected_file_id) {
    const absl::Status status = co_await ExpectPresentEntry(context.executor, target);
    if (!status.ok()) co_return upload.DescribeInputState(status);
  }
  if (const std::optional<uint64_t> size = source.GetDescription().size) {
    if (!source_identity.empty() && *size >= context.options.min_resumable_bytes) {
      co_return co_await upload.WriteInSegments(target,
                                                GetStagingKey(source_identity, target.path));
    }
    const bool is_sparse = !source.GetDescription().holes.empty();
    if (!is_sparse && *size <= kMaxSmallFileBytes) {
      co_return co_await upload.WriteInOneCall(std::move(target));
    }
    if (is_sparse || *size >= context.tuning.min_parallel_bytes) {
      RACKFS_COVERAGE_PROBE("upload.parallel_without_key");
      co_return co_await upload.WriteInSegments(std::move(target), /*staging_key=*/"");
    }
  }
  TransferExecutor& executor = context.executor;
  absl::StatusOr<FileInfo> file = co_await upload.WriteSequentially(
      executor.BindToRuntime(executor.GetCore().CreateFile(std::move(target))));
  if (GetReason(file.status()) != ErrorReason::kFileChanged) co_return file;
  co_return WithReason(absl::Status(file.status().code(), absl::StrFormat("%s; nothing was stored",
                                                                          file.status().message())),
                       ErrorReason::kFileChanged);
}

Task<absl::StatusOr<FileInfo>> UploadToWriter(TransferContext context, UploadSource& source,
                                              std::shared_ptr<StreamWriter> writer) {
  Upload upload(context, source);
  co_return co_await upload.WriteSequentially(std::move(writer));
}

void ExpectNoRemoval(const absl::Status& lookup_status, PublishOptions& target) {
  const std::optional<uint64_t> version = GetDetail(lookup_status, ErrorDetail::kNamespaceVersion);
  if (version && !target.absent_since_version) {
    target.absent_since_version = version;
    // An upload can outlast the history of removals.
    target.ignores_evicted_removals = true;
  }
}

absl::Status MarkInputConsumed(const absl::Status& error, std::string_view source_name) {
  if (!IsRetryable(error)) return error;
  return absl::AbortedError(
      absl::StrFormat("%s; nothing was stored, but the input from %s has been consumed",
                      error.message(), source_name));
}

}  // namespace rackfs
