#include "master/control/heartbeat_receiver.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/metrics.h"
#include "common/status.h"
#include "protocol/signed_message.h"

namespace rackfs {
namespace {

constexpr Duration kTickInterval = 100ms;

// A longer interval between ticks is a stall, and counts only this much.
constexpr Duration kMaxTickCredit = 2 * kTickInterval;

constexpr Duration kWarningInterval = 10s;

// A reply costs more than a heartbeat and its content rarely changes, so a large cluster answers
// only one heartbeat in server_count / kServersPerReplyStride. A chunkserver keeps a reply for 64.
constexpr uint64_t kServersPerReplyStride = 1000;
constexpr uint64_t kMaxReplyStride = 8;

}  // namespace

HeartbeatReceiver::HeartbeatReceiver(Runtime& heartbeat_runtime, ClusterKeys keys,
                                     std::string master_name)
    : runtime_(heartbeat_runtime), keys_(std::move(keys)), master_name_(std::move(master_name)) {}

absl::Status HeartbeatReceiver::Start(const Address& address) {
  ASSIGN_OR_RETURN(socket_, runtime_.GetNetwork().OpenDatagramSocket(address));
  runtime_.Spawn(ReceiveHeartbeats());
  runtime_.Spawn(AdvanceListeningTime());
  return absl::OkStatus();
}

HeartbeatReceiver::Arrivals HeartbeatReceiver::TakeArrivals() {
  const MutexLock lock(mutex_);
  ++take_count_;
  return {std::exchange(arrivals_.latest, {}), arrivals_.listening_time};
}

void HeartbeatReceiver::SetReplyContent(ReplyContent content) {
  const MutexLock lock(mutex_);
  reply_content_ = std::move(content);
}

void HeartbeatReceiver::SetHostServerCounts(
    absl::flat_hash_map<std::string, uint32_t> counts_by_server_name) {
  const MutexLock lock(mutex_);
  host_server_counts_.swap(counts_by_server_name);
}

Task<> HeartbeatReceiver::ReceiveHeartbeats() {
  while (true) HandleDatagram(co_await socket_->Receive());
}

Task<> HeartbeatReceiver::AdvanceListeningTime() {
  while (true) {
    const TimePoint start_time = runtime_.GetTime();
    co_await runtime_.Sleep(kTickInterval);
    const MutexLock lock(mutex_);
    arrivals_.listening_time += std::min<Duration>(runtime_.GetTime() - start_time, kMaxTickCredit);
  }
}

void HeartbeatReceiver::HandleDatagram(const Datagram& datagram) {
  std::optional<proto::Heartbeat> heartbeat =
      ParseSignedMessage<proto::Heartbeat>(keys_, SignaturePurpose::kHeartbeat, datagram.bytes);
  if (!heartbeat || heartbeat->format_version() != kHeartbeatFormatVersion) {
    static auto& refusals = GetCounter("rackfs_master_refused_heartbeats_total",
                                       "Heartbeats with an invalid signature or format version");
    refusals.Increment();
    if (runtime_.GetTime() >= next_warning_time_) {
      next_warning_time_ = runtime_.GetTime() + kWarningInterval;
      spdlog::warn("heartbeat refused: peer={} cause={}", datagram.peer,
                   heartbeat ? "unknown format version" : "not signed with the cluster key");
    }
    return;
  }

  Sender& sender = senders_[heartbeat->name()];
  if (sender.boot_id == heartbeat->boot_id() && sender.sequence >= heartbeat->sequence()) return;
  const uint64_t reply_stride =
      std::clamp<uint64_t>(senders_.size() / kServersPerReplyStride, 1, kMaxReplyStride);
  // The boot id spreads the replies to servers that started together.
  if (sender.boot_id != heartbeat->boot_id() ||
      (heartbeat->boot_id() + heartbeat->sequence()) % reply_stride == 0) {
    SendReply(datagram.peer, *heartbeat);
  }
  sender.boot_id = heartbeat->boot_id();
  sender.sequence = heartbeat->sequence();
  RecordArrival(sender, std::make_shared<const proto::Heartbeat>(*std::move(heartbeat)));
}

void HeartbeatReceiver::RecordArrival(Sender& sender,
                                      std::shared_ptr<const proto::Heartbeat> heartbeat) {
  const MutexLock lock(mutex_);
  if (std::exchange(sender.take_count, take_count_) != take_count_) {
    sender.arrival_index = arrivals_.latest.size();
    arrivals_.latest.emplace_back();
  }
  arrivals_.latest[sender.arrival_index] = {std::move(heartbeat), arrivals_.listening_time};
}

void HeartbeatReceiver::SendReply(const Address& destination, const proto::Heartbeat& heartbeat) {
  proto::HeartbeatReply reply;
  reply.set_format_version(kHeartbeatFormatVersion);
  reply.set_boot_id(heartbeat.boot_id());
  reply.set_sequence(heartbeat.sequence());
  reply.set_master_name(master_name_);
  {
    const MutexLock lock(mutex_);
    if (reply_content_.clock_offset_ms) {
      reply.set_time_unix_ms(ToMilliseconds(runtime_.GetTime().time_since_epoch()) +
                             *reply_content_.clock_offset_ms);
    }
    reply.mutable_master_addresses()->Add(reply_content_.master_addresses.begin(),
                                          reply_content_.master_addresses.end());
    const auto count = host_server_counts_.find(heartbeat.name());
    if (count != host_server_counts_.end()) reply.set_host_server_count(count->second);
  }
  socket_->Send(destination,
                keys_.Sign(SignaturePurpose::kHeartbeatReply, reply.SerializeAsString()));
}

}  // namespace rackfs
