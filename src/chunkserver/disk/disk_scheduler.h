#pragma once

#include <bitset>
#include <cstdint>
#include <deque>
#include <map>

#include <absl/container/flat_hash_map.h>
#include <boost/intrusive/list.hpp>

#include "chunkserver/disk/disk_cost_model.h"
#include "common/constants.h"
#include "common/identifiers.h"

namespace rackfs {

enum class IoPriority {
  kClient,
  kRepair,
  kScrub,
  // Not scheduled: the caller already holds a slot, or reads a few sectors of metadata.
  kBackground,
};

enum class IoOperation { kRead, kWrite, kSync };

struct IoRequest {
  IoOperation operation = IoOperation::kRead;
  IoPriority priority = IoPriority::kClient;
  TeamId team_id = 0;
  // Only compared for equality. A request without a file always costs a seek.
  const void* file = nullptr;
  uint64_t offset = 0;
  // For a sync, the bytes of clients that it makes durable.
  uint64_t length = 0;
  // The latency of a directory sync is not measured, because it often has nothing to write.
  bool is_directory = false;
  // The grant of a repair may cover only a prefix of whole sectors.
  bool is_divisible = false;
};

struct DiskSchedulerOptions {
  // In bytes per second.
  uint64_t bandwidth = 150'000'000;
  Duration max_seek_time = 8ms;

  // The fraction of the disk's time that repair gets, and of `bandwidth` that it may use in any
  // second. A longer request that is not divisible gets a second to itself. Zero removes the limit.
  double repair_share = 0;
  // A scrub read waits for an idle disk for at most this multiple of its cost.
  int scrub_delay_factor = 4;
  // A spinning disk is idle only this many seek times after it has stored or read the last bulk
  // transfer of a client. A scrub read in each gap of a stream would halve the stream's rate.
  int idle_delay_factor = 4;
  // On a busy disk, the sync of bulk data waits for other syncs for at most this many seek times,
  // including its wait in the device.
  int sync_delay_factor = 40;
  // From this seek time on, a disk is spinning.
  Duration min_spinning_seek_time = 2ms;
  // Syncs have a spinning disk to themselves for at most this many seek times after its backlog.
  int sync_hold_factor = 24;
  // On a spinning disk, the oldest bulk transfer starts unless its team is ahead of another by more
  // than this many seek times. Strict turns would give the busiest team the whole tail of the
  // waits.
  int team_lead_factor = 16;
  // A write, which still needs its sync on three disks, counts as this many seek times older.
  int write_lead_factor = 32;
  // For `small_write_interval` after a small write, bulk transfers start only while the backlog of
  // the drive is below this many seek times, so that the next one does not wait for a full write
  // cache. It is not permanent because it limits writes to the configured bandwidth.
  int short_backlog_factor = 4;
  Duration small_write_interval = 20s;
  // What a drive is assumed to acknowledge before it has stored it.
  uint64_t write_cache_bytes = 64 * kMiB;

  // An operation is slow if its service time exceeds both this multiple of its cost and this time.
  int slowdown_factor = 8;
  Duration min_slow_time = 20ms;

  // A longer client transfer is bulk.
  uint64_t max_small_bytes = 256 * kKiB;
  uint32_t max_client_transfer_count = 16;
  // Adjacent transfers overtake others only up to this length. Record headers cause the gaps.
  uint64_t max_run_bytes = 16 * kMiB;
  uint64_t max_gap_bytes = 16 * kKiB;
};

// Decides when each operation of one disk starts, and performs no I/O. Its unit is disk time.
// Repair gets a fixed share, scrub the idle time, and teams equal shares of the rest. Only about
// two bulk transfers run at once, so that the queue forms here, where writes merge, syncs are
// shared and small transfers overtake. See journal/disk-scheduler.md.
//
// A spinning disk works in rounds: transfers run until none waits or a sync is overdue, and then
// all waiting syncs share one journal commit. Bulk transfers are held during it, because each of
// its dependent writes and flushes would wait behind them. See journal/group-commit.md.
//
// Thread ownership: not thread-safe.
class DiskScheduler {
 public:
  // A waiting request. Its length may grow until it starts.
  struct Entry : boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Entry(const IoRequest& waiting_request) : request(waiting_request) {}

    const IoRequest& request;
    // The scheduler sets the rest.
    TimePoint arrival_time;
    Duration estimated_cost{};
    bool is_small = false;
  };

  // A started request.
  struct Grant {
    IoRequest request;
    TimePoint start_time;
    Duration cost{};
    bool needs_seek = true;
    // The estimated time for which the request waits behind writes that the drive has cached.
    Duration cache_delay{};
    // The total cost of this request and of all that started before it.
    Duration cumulative_cost{};
  };

  struct Decision {
    // The request to start, which has left the queue, or null.
    Entry* entry = nullptr;
    Grant grant;
    // Without an entry: when one may start, unless a request arrives or completes earlier.
    TimePoint wakeup_time = kNoDeadline;
  };

  explicit DiskScheduler(const DiskSchedulerOptions& options);

  // `entry` must stay alive until it starts or is removed. Its priority is not kBackground.
  void AddEntry(TimePoint now, Entry& entry);
  void RemoveEntry(Entry& entry);
  Decision StartNextEntry(TimePoint now);
  void CompleteRequest(TimePoint now, const Grant& grant);

  // Counts a few sectors that a repair has transferred without a request, which delays its next
  // ones.
  void ChargeRepairBytes(TimePoint now, uint64_t length);

  uint32_t GetWaitingCount() const { return waiting_count_; }
  // The duration of the running operations and of the waiting client transfers.
  Duration GetExpectedWait(TimePoint now) const;
  // The modelled duration of the running operations, however long they have already taken.
  Duration GetRunningDuration() const { return EstimateDuration(running_cost_); }
  bool IsSpinning() const { return model_.GetSeekTime() >= options_.min_spinning_seek_time; }
  // True while the disk serves far below its rate. The length of its queue has no effect.
  bool IsSlow() const;
  TimePoint GetLastCompletionTime() const { return last_completion_time_; }
  // The size that amortizes the configured seek time.
  uint64_t GetTransferBytes() const { return transfer_bytes_; }
  const DiskCostModel& GetCostModel() const { return model_; }

 private:
  using EntryList = boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>>;

  // The running requests of one kind.
  struct Load {
    uint32_t count = 0;
    Duration cost{};
  };

  // Tags are the virtual times of start-time fair queueing.
  struct Flow {
    Duration start_tag{};
    EntryList entries;
  };

  // The small or the bulk transfers of clients.
  struct Lane {
    // Only teams that have waiting entries.
    std::map<TeamId, Flow> flows;
    absl::flat_hash_map<TeamId, Duration> finish_tags;
    Load load;
  };

  // A started repair request, which counts against `repair_window_bytes_` until `expiry`.
  struct RepairTransfer {
    TimePoint expiry;
    uint64_t length = 0;
    // That of its grant.
    Duration cumulative_cost{};
  };

  void AdvanceRepairTime(TimePoint now, Duration cost);
  void ExpireRepairTransfers(TimePoint now);
  uint64_t GetFreeWindowBytes() const;

  // These return kNoDeadline if no such request waits, or if only a completion can start it.
  TimePoint GetRepairStartTime() const;
  TimePoint GetSyncStartTime() const;
  TimePoint GetScrubStartTime() const;

  // The earliest time for the next bulk transfer of a client.
  TimePoint GetBulkStartTime(TimePoint now) const;

  // Returns null if no client transfer may start.
  Entry* ChooseClientEntry(bool may_start_bulk);
  Entry* FindRunContinuation();
  Entry* FindOldestBulkEntry(Duration max_start_tag);
  static Flow* FindNextFlow(Lane& lane);
  Grant StartEntry(TimePoint now, Entry& entry);
  void ExtendBacklog(Grant& grant);
  void ChargeTeam(const Entry& entry, Duration cost);

  bool IsSmall(const IoRequest& request) const {
    return request.length <= options_.max_small_bytes;
  }
  bool ContinuesRun(const IoRequest& request) const;
  bool HasCapacity(const Load& load) const;
  bool IsIdle() const;
  Duration EstimateCost(uint64_t length) const;
  Duration EstimateDuration(Duration cost) const;
  Lane& GetLane(const Entry& entry) { return entry.is_small ? small_lane_ : bulk_lane_; }
  Load& GetLoad(const IoRequest& request);

  const DiskSchedulerOptions options_;
  DiskCostModel model_;
  const uint64_t transfer_bytes_;
  const uint64_t repair_window_bytes_;
  uint32_t waiting_count_ = 0;
  Duration waiting_cost_{};
  Duration running_cost_{};
  // A spinning drive acknowledges writes from its cache, and is busy with them until about this
  // time.
  TimePoint backlog_end_;
  // Grant::cumulative_cost of the last started request, and of the last one known to be served.
  Duration started_cost_{};
  Duration served_cost_{};
  TimePoint last_completion_time_;
  // One bit for each of the last operations.
  std::bitset<8> slow_operations_;

  Lane small_lane_;
  Lane bulk_lane_;
  Duration virtual_time_{};
  // The sequence of adjacent bulk transfers that started last.
  const void* run_file_ = nullptr;
  uint64_t run_start_ = 0;
  uint64_t run_end_ = 0;

  // All waiting syncs start together, at `sync_deadline_` at the latest.
  EntryList syncs_;
  Load sync_load_;
  TimePoint sync_deadline_ = kNoDeadline;
  // Until this time, the running syncs hold back bulk transfers and scrubbing.
  TimePoint hold_end_ = TimePoint::min();
  uint32_t running_write_count_ = 0;
  TimePoint last_write_time_;
  TimePoint short_backlog_end_ = TimePoint::min();

  EntryList repairs_;
  Load repair_load_;
  TimePoint next_repair_time_ = TimePoint::min();
  std::deque<RepairTransfer> repair_transfers_;
  uint64_t repair_transfer_bytes_ = 0;

  EntryList scrubs_;
  Load scrub_load_;
  TimePoint last_scrub_time_ = TimePoint::min();
  TimePoint idle_start_time_ = TimePoint::min();
};

}  // namespace rackfs
