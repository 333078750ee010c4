#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "chunkserver/chunkserver_options.h"
#include "chunkserver/heartbeat_exchange.h"
#include "rpc/credentials.h"
#include "runtime/runtime.h"

namespace rackfs {

// Sends the status that the main thread publishes to every master, and publishes what they reply.
//
// Thread ownership: belongs to `runtime`, apart from its construction.
// Lifetime: `options` and `exchange` must outlive it, and it must outlive Runtime::Shutdown().
class HeartbeatSender {
 public:
  HeartbeatSender(Runtime& runtime, ClusterKeys keys, const ChunkserverOptions& options,
                  HeartbeatExchange& exchange);

  // Never returns.
  Task<> SendHeartbeats();

 private:
  struct MasterReply {
    uint64_t sequence = 0;
    std::optional<int64_t> clock_offset_ms;
    int64_t time_uncertainty_ms = 0;
    uint32_t host_server_count = 0;
    uint32_t rack_server_count = 0;
    std::optional<uint64_t> rack_traffic_rate;
    bool is_repair_active = false;
    Duration max_failing_balance{};
    Duration dead_timeout{};
  };

  Task<std::unique_ptr<DatagramSocket>> OpenSocket();
  Task<> ReceiveReplies(DatagramSocket& socket);
  void HandleReply(const proto::HeartbeatReply& reply);
  Task<> ReloadMasterAddresses();
  uint64_t CountUnansweredHeartbeats() const;
  void WarnIfUnanswered() const;
  bool IsRecent(uint64_t sequence) const;

  Runtime& runtime_;
  const ClusterKeys keys_;
  const ChunkserverOptions& options_;
  HeartbeatExchange& exchange_;
  // Configured or learned. None is removed, because a reply may come from a replaced master.
  std::set<Address> master_addresses_;
  // Both are those of the last heartbeat.
  uint64_t boot_id_ = 0;
  uint64_t sequence_ = 0;
  // By master name. An old reply is removed only when another arrives.
  std::map<std::string, MasterReply> replies_;
};

}  // namespace rackfs
