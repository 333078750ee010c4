#include <map>

#include <absl/strings/str_cat.h>

#include "metadata/state_driver.h"
#include "simulation/workloads/workload.h"

namespace rackfs {
namespace {

constexpr size_t kInitialFileCount = 10;
constexpr size_t kMaxFileCount = 16;

class StorageClassWorkload final : public Workload {
 public:
  explicit StorageClassWorkload(WorkloadContext& context) : context_(context) {}

  Task<absl::Status> CreateFiles(ClientCore& client) override {
    for (size_t index = 0; index < kInitialFileCount; ++index) co_await CreateFile(client);
    const char* directory = context_.GetRandom().ChooseValue({"/", "/classes"});
    // The chunkservers may not all have registered yet.
    for (int attempt = 1;; ++attempt) {
      const absl::Status status = co_await SetRule(client, directory, kColdRule);
      if (!absl::IsFailedPrecondition(status) || attempt == kMaxSetupAttemptCount) co_return status;
      co_await CreateFile(client);
    }
  }

  Task<> RunOperation(ClientCore& client) override {
    SeededRandom& random = context_.GetRandom();
    const uint64_t choice = random.GetBelow(16);
    if (choice == 0) co_return co_await ChangeRule(client);
    if (files_.empty() || (choice < 4 && files_.size() < kMaxFileCount))
      co_return co_await CreateFile(client);
    const auto [path, content] =
        *std::next(files_.begin(), static_cast<ptrdiff_t>(random.GetBelow(files_.size())));
    if (choice < 6) co_return co_await RemoveFile(client, path);
    if (choice == 6) co_return co_await CopyFile(client, path, content);
    const absl::Status status = co_await CheckContent(client, path, content);
    if (files_.contains(path) || absl::IsInternal(status))
      context_.RecordRead(status, "read " + path);
  }

  Task<absl::Status> VerifyFiles(ClientCore& client) override {
    for (const auto& [path, content] : files_) {
      CO_RETURN_IF_ERROR(co_await CheckContent(client, path, content));
    }
    co_return absl::OkStatus();
  }

 private:
  static constexpr int kMaxSetupAttemptCount = 10;
  static constexpr char kColdRule[] = "rule {storage_class: STORAGE_CLASS_COLD}";

  std::string DrawPath() {
    return absl::StrCat("/classes/", context_.GetRandom().ChooseValue({"a", "a", "b"}), "/",
                        ++file_count_);
  }

  static Task<absl::Status> SetRule(ClientCore& client, std::string directory, std::string rule) {
    auto request = metadata::ParseText<proto::MutationRequest>(
        absl::StrFormat("set_storage_class {path: '%s' %s}", directory, rule));
    co_return (co_await client.ApplyMutation(std::move(request))).status();
  }

  Task<> ChangeRule(ClientCore& client) {
    SeededRandom& random = context_.GetRandom();
    const std::string directory = random.ChooseValue({"/classes/a", "/classes/b"});
    const std::string rule = random.ChooseValue<const char*>(
        {"", "rule {}", kColdRule, "rule {storage_class: STORAGE_CLASS_COLD min_age_seconds: 5}"});
    const absl::Status status = co_await SetRule(client, directory, rule);
    // Faults can leave too few servers for a code, and the directory may have no file yet.
    if (absl::IsFailedPrecondition(status) || absl::IsNotFound(status)) co_return;
    context_.RecordMutation(status, absl::StrCat("set class ", directory, " ", rule));
  }

  Task<> CreateFile(ClientCore& client) {
    SeededRandom& random = context_.GetRandom();
    const PublishOptions target = {.path = DrawPath(), .create_parents = true};
    const Buffer content = Buffer::CopyFrom(
        random.GetBytes(random.GetInRange(1, 3) * kMiB - random.ChooseValue({0, 0, 100'000})));
    const absl::Status status = (co_await client.WriteFile(target, content)).status();
    if (context_.RecordMutation(status, "write " + target.path) == Outcome::kApplied)
      files_[target.path] = content;
  }

  Task<> RemoveFile(ClientCore& client, std::string path) {
    files_.erase(path);
    const RemoveOptions options = {.purge = context_.GetRandom().DrawBernoulli(0.8)};
    context_.RecordMutation(co_await client.Remove(path, options), "remove " + path);
  }

  Task<> CopyFile(ClientCore& client, std::string source, Buffer content) {
    const std::string path = DrawPath();
    const absl::Status status = (co_await client.CreateSnapshot(source, path)).status();
    if (absl::IsNotFound(status)) co_return;
    if (context_.RecordMutation(status, "snapshot " + path) == Outcome::kApplied)
      files_[path] = content;
  }

  static Task<absl::Status> CheckContent(ClientCore& client, std::string path, Buffer content) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await client.ReadFile(path));
    if (bytes.GetView() == content.GetView()) co_return absl::OkStatus();
    co_return absl::InternalError("file has the wrong content: path=" + path);
  }

  WorkloadContext& context_;
  // The acknowledged files whose removal has not begun.
  std::map<std::string, Buffer> files_;
  size_t file_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateStorageClassWorkload(WorkloadContext& context) {
  return std::make_unique<StorageClassWorkload>(context);
}

}  // namespace rackfs
