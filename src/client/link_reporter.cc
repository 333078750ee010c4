#include "client/link_reporter.h"

#include <utility>

#include "protocol/link_check_methods.h"

namespace rackfs {
namespace {

constexpr Duration kReportTimeout = 2s;
// A check ends within these reports. A longer delay is usually that of an overloaded cluster.
constexpr int kFrequentReportCount = 8;
constexpr Duration kMinReportInterval = 500ms;
constexpr Duration kMaxReportInterval = 1500ms;

}  // namespace

void LinkReporter::ReportSlowDisk(DiskId disk_id) {
  if (disk_ids_.size() < kMaxCheckedDiskCount) disk_ids_.insert(disk_id);
  if (!std::exchange(is_sending_, true)) runtime_.Spawn(SendReports());
}

Task<> LinkReporter::SendReports() {
  // Collects the other disks of a chain.
  co_await runtime_.Yield();
  for (int count = 1; !disk_ids_.empty(); ++count) {
    proto::CheckLinksRequest request;
    for (const DiskId disk_id : std::exchange(disk_ids_, {})) request.add_disk_ids(disk_id);
    const TimePoint next_time =
        runtime_.GetTime() +
        (count < kFrequentReportCount ? kMinReportInterval : kMaxReportInterval);
    const absl::StatusOr<proto::CheckLinksResponse> reply = co_await masters_.CallLeader(
        kCheckLinksMethod, std::move(request), {.deadline = runtime_.GetTime() + kReportTimeout});
    if (reply.ok()) {
      for (const DiskId disk_id : reply->slow_disk_ids()) write_health_.RecordSlowLink(disk_id);
    }
    co_await runtime_.SleepUntil(next_time);
  }
  is_sending_ = false;
}

}  // namespace rackfs
