// Uploads of a source whose content changes without its fingerprint.

#include <cstring>
#include <deque>

#include "client/testing.h"
#include "client/transfer/upload.h"
#include "common/crc32c.h"
#include "simulation/harness/simulated_transfer.h"

namespace rackfs {
namespace {

constexpr uint64_t kPageBytes = 4 * kKiB;
constexpr uint64_t kFileBytes = 512 * kPageBytes;

// Every page ends with its own CRC32C, so all such files of one size have the same CRC32C.
Buffer AddPageChecksums(const Buffer& data) {
  std::string content(data.GetView());
  for (size_t offset = 0; offset < content.size(); offset += kPageBytes) {
    constexpr size_t kPayloadBytes = kPageBytes - sizeof(uint32_t);
    const uint32_t crc32c = ComputeCrc32c(std::string_view(content).substr(offset, kPayloadBytes));
    std::memcpy(&content[offset + kPayloadBytes], &crc32c, sizeof(crc32c));
  }
  return Buffer::CopyFrom(content);
}

class MappedSource final : public UploadSource {
 public:
  // Each read waits until the earlier bytes are committed, calls `prepare_read` with its offset,
  // and fails with its error.
  MappedSource(Runtime& runtime, const Buffer& content,
               std::function<absl::Status(uint64_t)> prepare_read)
      : runtime_(runtime), content_(content), prepare_read_(std::move(prepare_read)) {}

  Description GetDescription() const override {
    return {.name = "source", .size = content_.size(), .needs_verification = true};
  }
  absl::StatusOr<std::string> GetFingerprint() const override { return ""; }
  Task<absl::StatusOr<Buffer>> ReadBytes(uint64_t offset, uint64_t length) override {
    co_await runtime_.Sleep(1s);
    CO_RETURN_IF_ERROR(prepare_read_(offset));
    co_return content_.Slice(offset, length);
  }

 private:
  Runtime& runtime_;
  const Buffer& content_;
  const std::function<absl::Status(uint64_t)> prepare_read_;
};

class SourceVerificationTest : public ClientCoreTest {
 protected:
  // The coroutines of the client refer to the members.
  ~SourceVerificationTest() override { world_.KillProcesses(); }

  // Calls `on_half` when the upload first reads the second half of the source.
  absl::Status RunUpload(const std::string& identity,
                         std::function<absl::Status()> on_half = nullptr) {
    MappedSource& source =
        sources_.emplace_back(core_.GetRuntime(), content_, [=](uint64_t offset) mutable {
          return offset == kFileBytes / 2 && on_half ? std::exchange(on_half, nullptr)()
                                                     : absl::OkStatus();
        });
    const TransferContext context = {executor_,
                                     {.min_resumable_bytes = 1},
                                     {.worker_count = 1,
                                      .buffer_bytes = kFileBytes / 8,
                                      .min_parallel_bytes = min_parallel_bytes_,
                                      .min_segment_bytes = kFileBytes / 4,
                                      .max_segment_bytes = kFileBytes / 4}};
    return RunTask(UploadToNewFile(context, source, {.path = "/file"}, identity)).status();
  }

  absl::Status ChangeSource() {
    content_ = AddPageChecksums(GenerateData(kFileBytes));
    return absl::OkStatus();
  }

  void InterruptUpload() {
    ASSERT_FALSE(RunUpload("source", [] { return absl::CancelledError("stopped"); }).ok());
    ASSERT_GT(RunTask(core_.ListUploads()).value().entries.at(0).file.size, 0u);
  }

  SimulatedExecutor executor_{core_};
  Buffer content_ = AddPageChecksums(GenerateData(kFileBytes));
  std::deque<MappedSource> sources_;
  uint64_t min_parallel_bytes_ = TransferTuning().min_parallel_bytes;
};

TEST_F(SourceVerificationTest, ChangeThatKeepsTheChecksumFailsTheUpload) {
  for (const char* identity : {"", "source"}) {
    EXPECT_EQ(GetReason(RunUpload(identity, [this] { return ChangeSource(); })),
              ErrorReason::kFileChanged);
  }
}

TEST_F(SourceVerificationTest, ParallelVerificationAcceptsOnlyAnUnchangedSource) {
  min_parallel_bytes_ = 1;
  EXPECT_EQ(GetReason(RunUpload("", [this] { return ChangeSource(); })), ErrorReason::kFileChanged);

  InterruptUpload();
  ASSERT_OK(RunUpload("source"));
  ExpectContent("/file", content_.GetView());
}

TEST_F(SourceVerificationTest, ChangeThatKeepsTheChecksumPreventsResumption) {
  InterruptUpload();
  ASSERT_OK(ChangeSource());

  EXPECT_EQ(GetReason(RunUpload("source")), ErrorReason::kFileChanged);
}

TEST_F(SourceVerificationTest, UnchangedSourceIsResumed) {
  InterruptUpload();

  ASSERT_OK(RunUpload("source"));

  ExpectContent("/file", content_.GetView());
}

}  // namespace
}  // namespace rackfs
