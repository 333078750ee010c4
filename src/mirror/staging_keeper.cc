#include "mirror/staging_keeper.h"

#include <algorithm>
#include <chrono>
#include <deque>

namespace rackfs::mirror {
namespace {

using Clock = std::chrono::steady_clock;

// A team's key cannot read staging.lifetime. The interval therefore starts short, and grows with
// the age of the run and with the cost of touching all files.
constexpr Clock::duration kMinInterval = std::chrono::seconds(1);
constexpr Clock::duration kMaxInterval = std::chrono::hours(1);
constexpr Clock::duration kIntervalPerFile = std::chrono::milliseconds(10);
constexpr int kIntervalsPerAge = 16;
constexpr size_t kConcurrentUpdateCount = 64;

}  // namespace

void StagingKeeper::AddFile(uint64_t file_id) {
  const std::lock_guard lock(mutex_);
  file_ids_.push_back(file_id);
}

void StagingKeeper::TouchFiles(const std::stop_token& stop_token) {
  const Clock::time_point start_time = Clock::now();
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    const Clock::duration interval =
        std::max({kMinInterval, (Clock::now() - start_time) / kIntervalsPerAge,
                  kIntervalPerFile * std::ssize(file_ids_)});
    stop_request_.wait_for(lock, stop_token, std::min(interval, kMaxInterval),
                           [] { return false; });
    const std::vector<uint64_t> file_ids = file_ids_;
    lock.unlock();

    // A file that has expired all the same fails its publication, and the next pass stages it
    // again.
    std::deque<Future<absl::StatusOr<FileInfo>>> updates;
    for (const uint64_t file_id : file_ids) {
      if (stop_token.stop_requested()) break;
      updates.push_back(client_.UpdateFile(FileReference::FromId(file_id), {}));
      if (updates.size() < kConcurrentUpdateCount) continue;
      updates.front().Get().IgnoreError();
      updates.pop_front();
    }
    for (auto& update : updates) update.Get().IgnoreError();
  }
}

}  // namespace rackfs::mirror
