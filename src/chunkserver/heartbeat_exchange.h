#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "common/clock.h"
#include "common/mutex.h"
#include "proto/heartbeat.pb.h"

namespace rackfs {

// What heartbeat replies have said.
struct MasterView {
  // The masters' Unix time minus the monotonic time of this process.
  std::optional<int64_t> clock_offset_ms;
  // The same for the latest time that their clocks allow.
  std::optional<int64_t> latest_clock_offset_ms;
  uint32_t host_server_count = 1;
  uint32_t rack_server_count = 1;
  // As in the latest HeartbeatReply.
  std::optional<uint64_t> rack_traffic_rate;
  bool is_repair_active = false;
  Duration max_failing_balance{};
  // Zero if no master has stated it.
  Duration dead_timeout{};
};

struct PublishedStatus {
  proto::Heartbeat heartbeat;
  TimePoint time;
};

// The only state that the main thread and the heartbeat thread share. Thread-safe.
class HeartbeatExchange {
 public:
  void PublishStatus(PublishedStatus status) {
    const MutexLock lock(mutex_);
    status_ = std::move(status);
  }
  PublishedStatus GetStatus() {
    const MutexLock lock(mutex_);
    return status_;
  }

  // Keeps the previous clock offsets if `view` has none.
  void PublishMasterView(MasterView view) {
    const MutexLock lock(mutex_);
    if (!view.clock_offset_ms) {
      view.clock_offset_ms = master_view_.clock_offset_ms;
      view.latest_clock_offset_ms = master_view_.latest_clock_offset_ms;
    }
    master_view_ = view;
  }
  void InitializeClockOffset(int64_t offset_ms) {
    const MutexLock lock(mutex_);
    if (!master_view_.clock_offset_ms) master_view_.clock_offset_ms = offset_ms;
  }
  MasterView GetMasterView() {
    const MutexLock lock(mutex_);
    return master_view_;
  }

  // Passes the latest HeartbeatReply::stamp to the main thread.
  void PublishStamp(const proto::LeaderStamp& stamp) {
    const MutexLock lock(mutex_);
    stamp_ = stamp;
  }
  std::optional<proto::LeaderStamp> TakeStamp() {
    const MutexLock lock(mutex_);
    return std::exchange(stamp_, std::nullopt);
  }

  // Passes GetRegistrationRequest::master_addresses to the heartbeat thread.
  void AddMasterAddress(std::string address) {
    const MutexLock lock(mutex_);
    master_addresses_.insert(std::move(address));
  }
  std::set<std::string> TakeMasterAddresses() {
    const MutexLock lock(mutex_);
    return std::exchange(master_addresses_, {});
  }

 private:
  Mutex mutex_;
  PublishedStatus status_ ABSL_GUARDED_BY(mutex_);
  std::optional<proto::LeaderStamp> stamp_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> master_addresses_ ABSL_GUARDED_BY(mutex_);
  MasterView master_view_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs
