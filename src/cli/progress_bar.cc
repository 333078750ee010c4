#include "cli/progress_bar.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string>

#include <absl/strings/str_format.h>

#include "common/units.h"

namespace rackfs {
namespace {

constexpr Duration kDrawInterval = 200ms;
constexpr int kBarWidth = 20;
constexpr double kMaxEstimateSeconds = 1e9;

std::string FormatProgress(const TransferProgress& progress, Duration elapsed) {
  const uint64_t bytes_per_second =
      (progress.completed_bytes - progress.resumed_bytes) / ToSeconds(elapsed);
  if (progress.total_bytes.value_or(0) == 0 || bytes_per_second == 0) {
    return absl::StrFormat("%s  %s", FormatSize(progress.completed_bytes),
                           FormatRate(bytes_per_second));
  }
  const double total_bytes = std::max(*progress.total_bytes, progress.completed_bytes);
  const double fraction = progress.completed_bytes / total_bytes;
  const std::chrono::seconds estimate(static_cast<int64_t>(
      std::min((1 - fraction) * total_bytes / bytes_per_second, kMaxEstimateSeconds)));
  return absl::StrFormat("[%-*s] %3d%%  %s of %s  %s  ETA %s", kBarWidth,
                         std::string(fraction * kBarWidth, '='), static_cast<int>(fraction * 100),
                         FormatSize(progress.completed_bytes), FormatSize(total_bytes),
                         FormatRate(bytes_per_second), FormatDuration(estimate));
}

}  // namespace

ProgressBar::ProgressBar(std::optional<uint64_t> total_bytes)
    : total_bytes_(total_bytes),
      is_terminal_(isatty(STDERR_FILENO) == 1),
      start_time_(std::chrono::steady_clock::now()),
      draw_time_(start_time_) {}

ProgressBar::~ProgressBar() {
  if (draw_time_ != start_time_) std::fputs("\r\x1b[K", stderr);
}

TransferOptions ProgressBar::MakeTransferOptions() {
  if (!is_terminal_) return {};
  return {.report_progress =
              [this, previous = TransferProgress()](const TransferProgress& current) mutable {
                RecordProgress(previous, current);
                previous = current;
              }};
}

void ProgressBar::RecordProgress(const TransferProgress& previous,
                                 const TransferProgress& current) {
  const MutexLock lock(mutex_);
  completed_bytes_ += current.completed_bytes - previous.completed_bytes;
  resumed_bytes_ += current.resumed_bytes - previous.resumed_bytes;
  const TimePoint now = std::chrono::steady_clock::now();
  if (now - draw_time_ < kDrawInterval) return;
  draw_time_ = now;
  const TransferProgress total = {completed_bytes_, resumed_bytes_,
                                  total_bytes_ ? total_bytes_ : current.total_bytes};
  absl::FPrintF(stderr, "\r%s\x1b[K", FormatProgress(total, now - start_time_));
}

}  // namespace rackfs
