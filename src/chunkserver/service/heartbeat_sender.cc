#include "chunkserver/service/heartbeat_sender.h"

#include <algorithm>
#include <tuple>

#include <spdlog/spdlog.h>

#include "common/feature_level.h"
#include "common/release_version.h"
#include "protocol/signed_message.h"

namespace rackfs {
namespace {

// A reply to an earlier heartbeat than this many may be a replay, and is ignored.
constexpr uint64_t kMaxReplyAge = 64;

// The intervals, in heartbeats, to the first warning about missing replies and between later ones.
constexpr uint64_t kFirstWarningAge = 20;
constexpr uint64_t kWarningPeriod = 240;

// The unanswered heartbeats after which the configuration is read again, and the interval of that.
constexpr uint64_t kMinReloadAge = 3;
constexpr Duration kReloadInterval = 1s;

}  // namespace

HeartbeatSender::HeartbeatSender(Runtime& runtime, ClusterKeys keys,
                                 const ChunkserverOptions& options, HeartbeatExchange& exchange)
    : runtime_(runtime),
      keys_(std::move(keys)),
      options_(options),
      exchange_(exchange),
      master_addresses_(options.master_addresses.begin(), options.master_addresses.end()) {}

Task<> HeartbeatSender::SendHeartbeats() {
  const std::unique_ptr<DatagramSocket> socket = co_await OpenSocket();
  runtime_.Spawn(ReceiveReplies(*socket));
  if (options_.load_master_addresses) runtime_.Spawn(ReloadMasterAddresses());
  const ChunkserverSettings& settings = options_.settings;
  while (true) {
    auto [heartbeat, publication_time] = exchange_.GetStatus();
    heartbeat.set_format_version(kHeartbeatFormatVersion);
    heartbeat.set_name(options_.name);
    heartbeat.set_address(options_.address);
    heartbeat.set_release_version(GetReleaseVersion());
    heartbeat.set_max_feature_level(kMaxFeatureLevel);
    heartbeat.set_host_bandwidth(options_.bandwidth.host_bandwidth);
    heartbeat.set_rack_bandwidth(options_.bandwidth.rack_bandwidth);
    boot_id_ = heartbeat.boot_id();
    heartbeat.set_sequence(++sequence_);
    heartbeat.set_is_stalled(runtime_.GetTime() - publication_time >
                             settings.heartbeat_interval + settings.stall_timeout);
    const std::string datagram =
        keys_.Sign(SignaturePurpose::kHeartbeat, heartbeat.SerializeAsString());
    for (const Address& address : exchange_.TakeMasterAddresses()) {
      master_addresses_.insert(address);
    }
    for (const Address& address : master_addresses_) socket->Send(address, datagram);
    WarnIfUnanswered();
    // The jitter separates the heartbeats of servers that started together.
    co_await runtime_.Sleep(settings.heartbeat_interval -
                            runtime_.AddJitter(settings.heartbeat_interval / 16));
  }
}

Task<std::unique_ptr<DatagramSocket>> HeartbeatSender::OpenSocket() {
  while (true) {
    auto socket = runtime_.GetNetwork().OpenDatagramSocket("");
    if (socket.ok()) co_return *std::move(socket);
    spdlog::error("cannot open the heartbeat socket: {}", socket.status().ToString());
    co_await runtime_.Sleep(options_.settings.stall_timeout);
  }
}

Task<> HeartbeatSender::ReceiveReplies(DatagramSocket& socket) {
  while (true) {
    const Datagram datagram = co_await socket.Receive();
    const auto reply = ParseSignedMessage<proto::HeartbeatReply>(
        keys_, SignaturePurpose::kHeartbeatReply, datagram.bytes);
    if (reply && reply->format_version() == kHeartbeatFormatVersion &&
        reply->boot_id() == boot_id_ && IsRecent(reply->sequence())) {
      HandleReply(*reply);
    }
  }
}

void HeartbeatSender::HandleReply(const proto::HeartbeatReply& reply) {
  MasterReply& entry = replies_[reply.master_name()];
  if (reply.sequence() <= entry.sequence) return;
  entry = {.sequence = reply.sequence(),
           .host_server_count = reply.host_server_count(),
           .rack_server_count = reply.rack_server_count(),
           .is_repair_active = reply.is_repair_active(),
           .max_failing_balance = reply.max_failing_balance_seconds() * 1s,
           .dead_timeout = reply.dead_timeout_ms() * 1ms};
  if (reply.has_rack_traffic_rate()) entry.rack_traffic_rate = reply.rack_traffic_rate();
  master_addresses_.insert(reply.master_addresses().begin(), reply.master_addresses().end());
  if (reply.has_stamp()) exchange_.PublishStamp(reply.stamp());
  if (reply.has_time_unix_ms()) {
    entry.clock_offset_ms =
        reply.time_unix_ms() - ToMilliseconds(runtime_.GetTime().time_since_epoch());
    entry.time_uncertainty_ms = reply.time_uncertainty_ms();
  }
  std::erase_if(replies_, [this](const auto& item) { return !IsRecent(item.second.sequence); });

  // Any master may have issued a token, so it expires by the earliest of their clocks.
  MasterView view;
  uint64_t traffic_sequence = 0;
  for (const auto& [name, master] : replies_) {
    if (const std::optional<int64_t> offset_ms = master.clock_offset_ms) {
      view.clock_offset_ms = std::min(view.clock_offset_ms.value_or(INT64_MAX), *offset_ms);
      view.latest_clock_offset_ms = std::min(view.latest_clock_offset_ms.value_or(INT64_MAX),
                                             *offset_ms + master.time_uncertainty_ms);
    }
    view.host_server_count = std::max(view.host_server_count, master.host_server_count);
    view.rack_server_count = std::max(view.rack_server_count, master.rack_server_count);
    view.max_failing_balance = std::max(view.max_failing_balance, master.max_failing_balance);
    view.dead_timeout = std::max(view.dead_timeout, master.dead_timeout);
    // Of the latest sums, the highest is that of the master that has missed the fewest heartbeats.
    if (master.rack_traffic_rate && std::tie(master.sequence, master.rack_traffic_rate) >
                                        std::tie(traffic_sequence, view.rack_traffic_rate)) {
      traffic_sequence = master.sequence;
      view.rack_traffic_rate = master.rack_traffic_rate;
    }
    // The last reply of a failed leader remains during the failover.
    view.is_repair_active |= master.is_repair_active;
  }
  exchange_.PublishMasterView(view);
}

Task<> HeartbeatSender::ReloadMasterAddresses() {
  while (true) {
    co_await runtime_.Sleep(kReloadInterval);
    if (CountUnansweredHeartbeats() < kMinReloadAge) continue;
    const auto addresses = std::make_shared<std::vector<Address>>();
    co_await runtime_.Offload([addresses, load_addresses = options_.load_master_addresses] {
      *addresses = load_addresses();
    });
    master_addresses_.insert(addresses->begin(), addresses->end());
  }
}

uint64_t HeartbeatSender::CountUnansweredHeartbeats() const {
  uint64_t age = sequence_;
  for (const auto& [name, master] : replies_) age = std::min(age, sequence_ - master.sequence);
  return age;
}

// A master does not reply to a heartbeat that it cannot authenticate.
void HeartbeatSender::WarnIfUnanswered() const {
  const uint64_t age = CountUnansweredHeartbeats();
  if (age % kWarningPeriod != kFirstWarningAge) return;
  spdlog::warn(
      "no master has answered the last {} heartbeats; check that the masters run, that their UDP "
      "ports are reachable, and that key_file has the cluster's key",
      age);
}

bool HeartbeatSender::IsRecent(uint64_t sequence) const {
  return sequence <= sequence_ && sequence_ - sequence <= kMaxReplyAge;
}

}  // namespace rackfs
