#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include "common/decaying_sum.h"
#include "common/mutex.h"
#include "proto/heartbeat.pb.h"
#include "rpc/credentials.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace rackfs {

// Receives and answers heartbeats on its own runtime, so that a busy master does not miss them.
//
// Arrivals are dated by the listening time: the time for which that runtime has been making
// progress. It does not advance while the process is paused, and it advances only in proportion to
// the received datagrams while the socket drops others.
//
// Thread ownership: Start() belongs to the heartbeat runtime; the other methods are thread-safe.
class HeartbeatReceiver {
 public:
  struct Arrival {
    // While only its counters change, a server of a large cluster keeps the same object for about a
    // second. The request loop then only compares the pointer.
    std::shared_ptr<const proto::Heartbeat> heartbeat;
    Duration listening_time{};
    // Numbers the names consecutively, in the order of their first heartbeat.
    size_t sender_index = 0;
    // The total listening time that the sender has spent restarting or losing heartbeats.
    Duration missed_time{};
  };

  struct Arrivals {
    // The latest heartbeat of each server that has sent one since the previous call.
    std::vector<Arrival> latest;
    Duration listening_time{};
  };

  struct ReplyContent {
    // Added to the monotonic time to get the earliest cluster time, if that is known.
    std::optional<int64_t> clock_offset_ms;
    int64_t time_uncertainty_ms = 0;
    std::vector<Address> master_addresses;
    Duration max_failing_balance{};
    Duration dead_timeout{};
  };

  // The chunkservers on the host and in the rack of one chunkserver, including itself.
  struct ServerCounts {
    uint32_t host_server_count = 0;
    uint32_t rack_server_count = 0;
    // The index of that rack in the server table.
    uint32_t rack_index = 0;
  };

  HeartbeatReceiver(Runtime& heartbeat_runtime, ClusterKeys keys, std::string master_name);

  // Binds `address` and starts receiving.
  absl::Status Start(const Address& address);

  Arrivals TakeArrivals();
  void SetReplyContent(ReplyContent content);
  void SetServerCounts(absl::flat_hash_map<std::string, ServerCounts> counts_by_server_name);

  // Sets HeartbeatReply::is_repair_active for the next seconds.
  void AnnounceRepair();

  // Sets HeartbeatReply::stamp for the boots that are passed to AddStampRecipient(). Any other
  // server would overwrite a stamp that the leader has not checked.
  void SetStamp(std::optional<proto::LeaderStamp> stamp);
  void AddStampRecipient(const proto::Heartbeat& heartbeat);
  void ClearStampRecipients();

 private:
  struct Sender {
    size_t index = 0;
    // The heartbeat that arrivals refer to, its serialization without counters, and its arrival.
    std::shared_ptr<const proto::Heartbeat> heartbeat;
    std::string state_bytes;
    TimePoint heartbeat_time;
    uint64_t boot_id = 0;
    uint64_t sequence = 0;
    // The bytes that the boot had read for clients or written at `sequence`.
    uint64_t traffic_bytes = 0;
    // As in its latest Arrival.
    Duration listening_time{};
    Duration missed_time{};
    // The boot before `boot_id`, and when a boot other than these two last appeared.
    uint64_t previous_boot_id = 0;
    TimePoint new_boot_time;
    // The index of its last arrival in Arrivals::latest, which is valid until that is taken.
    size_t arrival_index = 0;
    uint64_t take_count = UINT64_MAX;
  };

  Task<> ReceiveHeartbeats();
  Task<> AdvanceListeningTime();
  void HandleDatagram(const Datagram& datagram);
  // Precedes the update of the boot id and the sequence of `sender`.
  void RecordTraffic(Sender& sender, const proto::Heartbeat& heartbeat);
  // Clears the counters of `heartbeat`, which was parsed from `bytes`.
  void UpdateHeartbeat(Sender& sender, proto::Heartbeat& heartbeat, std::string_view bytes);
  // `missed_fraction` applies to the time since the previous arrival.
  void RecordArrival(Sender& sender, double missed_fraction);
  void SendReply(const Address& destination, const proto::Heartbeat& heartbeat);

  Runtime& runtime_;
  const ClusterKeys keys_;
  const std::string master_name_;
  std::unique_ptr<DatagramSocket> socket_;
  // The datagrams since the last advance of the listening time.
  int64_t received_count_ = 0;
  absl::flat_hash_map<std::string, Sender> senders_;
  // By ServerCounts::rack_index.
  absl::flat_hash_map<uint32_t, DecayingSum> rack_traffic_;
  // Reused for each heartbeat.
  std::string state_bytes_;
  TimePoint next_warning_time_ = TimePoint::min();

  Mutex mutex_;
  Arrivals arrivals_ ABSL_GUARDED_BY(mutex_);
  uint64_t take_count_ ABSL_GUARDED_BY(mutex_) = 0;
  ReplyContent reply_content_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, ServerCounts> server_counts_ ABSL_GUARDED_BY(mutex_);
  std::optional<proto::LeaderStamp> stamp_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, uint64_t> recipient_boot_ids_ ABSL_GUARDED_BY(mutex_);
  // A listening time.
  Duration repair_announcement_end_ ABSL_GUARDED_BY(mutex_){};
};

}  // namespace rackfs
