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
  return {std::exchange(arrivals_.by_name, {}), arrivals_.listening_time};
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
  sender = {heartbeat->boot_id(), heartbeat->sequence()};

  proto::HeartbeatReply reply;
  reply.set_format_version(kHeartbeatFormatVersion);
  reply.set_boot_id(sender.boot_id);
  reply.set_sequence(sender.sequence);
  reply.set_master_name(master_name_);
  const auto shared_heartbeat = std::make_shared<const proto::Heartbeat>(*std::move(heartbeat));
  {
    const MutexLock lock(mutex_);
    arrivals_.by_name[shared_heartbeat->name()] = {shared_heartbeat, arrivals_.listening_time};
    reply.set_time_unix_ms(ToMilliseconds(runtime_.GetTime().time_since_epoch()) +
                           reply_content_.clock_offset_ms);
    reply.mutable_master_addresses()->Add(reply_content_.master_addresses.begin(),
                                          reply_content_.master_addresses.end());
    const auto count = host_server_counts_.find(shared_heartbeat->name());
    if (count != host_server_counts_.end()) reply.set_host_server_count(count->second);
  }
  socket_->Send(datagram.peer,
                keys_.Sign(SignaturePurpose::kHeartbeatReply, reply.SerializeAsString()));
}

}  // namespace rackfs
