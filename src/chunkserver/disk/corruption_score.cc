#include "chunkserver/disk/corruption_score.h"

#include <memory>

namespace rackfs {
namespace {

constexpr const char* kScorePath = "corruption_score";

}  // namespace

Task<> CorruptionScore::LoadScore() {
  const auto file = co_await device_.Run(device_.GetDisk().OpenFile(kScorePath, {}));
  if (!file.ok()) co_return;
  score_ = stored_score_ = (co_await device_.GetFileSize(**file)).value_or(0);
}

Task<> CorruptionScore::PersistScore() {
  const uint64_t score = score_;
  if (score != stored_score_ && (co_await WriteScore(score)).ok()) stored_score_ = score;
}

Task<absl::Status> CorruptionScore::WriteScore(uint64_t score) {
  if (score == 0) {
    CO_RETURN_IF_ERROR(co_await device_.RemoveFile(kScorePath));
  } else {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file,
                        co_await device_.OpenFile(kScorePath, OpenMode::kCreateOrTruncate));
    CO_RETURN_IF_ERROR(co_await device_.Run(file->Truncate(score)));
    CO_RETURN_IF_ERROR(co_await device_.SyncFile(*file));
  }
  co_return co_await device_.RunFlush(device_.GetDisk().SyncDirectory("."));
}

}  // namespace rackfs
