#include "master/control/liveness/heartbeat_receiver.h"

#include <algorithm>
#include <array>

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

// Covers the time between two repair tasks.
constexpr Duration kRepairAnnouncementDuration = 2s;

// A reply costs more than a heartbeat and its content rarely changes, so a large cluster answers
// only one heartbeat in server_count / kServersPerReplyStride. A chunkserver keeps a reply for 64.
constexpr uint64_t kServersPerReplyStride = 1000;
constexpr uint64_t kMaxReplyStride = 8;

// The previous boot of a name, which a clone leaves running, is ignored for this long after the
// first heartbeat of a new one. Otherwise it could hide the new one from every refresh.
constexpr Duration kNewBootExposureTime = 250ms;

// Multiplied by the number of servers, this is the age of a heartbeat until which one that differs
// only in its counters does not replace it.
constexpr Duration kCounterAgePerServer = 100us;
// The leader visits every disk of a replaced heartbeat, so this applies to servers with many.
constexpr Duration kCounterAgePerDisk = 25us;

void ClearCounters(proto::Heartbeat& heartbeat) {
  heartbeat.clear_sequence();
  heartbeat.clear_client_read_bytes();
  heartbeat.clear_client_write_bytes();
  heartbeat.clear_repair_bytes();
  heartbeat.clear_scrub_bytes();
  if (heartbeat.has_highest_stamp()) heartbeat.mutable_highest_stamp()->clear_applied_log_index();
  for (proto::DiskHealth& disk : *heartbeat.mutable_disks()) {
    disk.clear_available_bytes();
    disk.clear_queue_length();
    disk.clear_mean_wait_us();
  }
}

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

void HeartbeatReceiver::SetServerCounts(
    absl::flat_hash_map<std::string, ServerCounts> counts_by_server_name) {
  const MutexLock lock(mutex_);
  server_counts_.swap(counts_by_server_name);
}

void HeartbeatReceiver::AnnounceRepair() {
  const MutexLock lock(mutex_);
  repair_announcement_end_ = arrivals_.listening_time + kRepairAnnouncementDuration;
}

void HeartbeatReceiver::SetStamp(std::optional<proto::LeaderStamp> stamp) {
  const MutexLock lock(mutex_);
  stamp_ = std::move(stamp);
}

void HeartbeatReceiver::AddStampRecipient(const proto::Heartbeat& heartbeat) {
  const MutexLock lock(mutex_);
  recipient_boot_ids_[heartbeat.name()] = heartbeat.boot_id();
}

void HeartbeatReceiver::ClearStampRecipients() {
  const MutexLock lock(mutex_);
  recipient_boot_ids_.clear();
}

Task<> HeartbeatReceiver::ReceiveHeartbeats() {
  while (true) {
    HandleDatagram(co_await socket_->Receive());
    ++received_count_;
  }
}

Task<> HeartbeatReceiver::AdvanceListeningTime() {
  while (true) {
    const TimePoint start_time = runtime_.GetTime();
    const uint32_t initial_dropped_count = socket_->GetDroppedCount();
    received_count_ = 0;
    co_await runtime_.Sleep(kTickInterval);
    Duration credit = std::min<Duration>(runtime_.GetTime() - start_time, kMaxTickCredit);
    // A timeout then covers as many received heartbeats of a live server as without the drops, and
    // a master that is always overloaded still detects a death.
    if (const uint32_t dropped_count = socket_->GetDroppedCount() - initial_dropped_count) {
      credit = credit * received_count_ / (received_count_ + dropped_count);
    }
    const MutexLock lock(mutex_);
    arrivals_.listening_time += credit;
  }
}

void HeartbeatReceiver::HandleDatagram(const Datagram& datagram) {
  alignas(std::max_align_t) std::array<char, 2048> arena_block;
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  auto* const heartbeat = google::protobuf::Arena::CreateMessage<proto::Heartbeat>(&arena);
  const std::optional<std::string_view> bytes =
      keys_.Verify(SignaturePurpose::kHeartbeat, datagram.bytes);
  if (!bytes || !heartbeat->ParseFromArray(bytes->data(), static_cast<int>(bytes->size())) ||
      heartbeat->format_version() != kHeartbeatFormatVersion) {
    static auto& refusals = GetCounter("rackfs_master_refused_heartbeats_total",
                                       "Heartbeats with an invalid signature or format version");
    refusals.Increment();
    if (runtime_.GetTime() >= next_warning_time_) {
      next_warning_time_ = runtime_.GetTime() + kWarningInterval;
      spdlog::warn("heartbeat refused: peer={} cause={}", datagram.peer,
                   bytes ? "unknown format version" : "not signed with the cluster key");
    }
    return;
  }

  Sender& sender =
      senders_.try_emplace(heartbeat->name(), Sender{.index = senders_.size()}).first->second;
  if (sender.boot_id == heartbeat->boot_id() && sender.sequence >= heartbeat->sequence()) return;
  // A restart misses the whole interval. Two boots that alternate are clones, which miss nothing.
  double missed_fraction = 0;
  if (heartbeat->boot_id() == sender.boot_id) {
    missed_fraction = 1 - 1 / static_cast<double>(heartbeat->sequence() - sender.sequence);
  } else {
    if (heartbeat->boot_id() != sender.previous_boot_id) {
      missed_fraction = sender.heartbeat == nullptr ? 0 : 1;
      sender.new_boot_time = runtime_.GetTime();
    } else if (runtime_.GetTime() < sender.new_boot_time + kNewBootExposureTime) {
      return;
    }
    sender.previous_boot_id = sender.boot_id;
  }
  RecordTraffic(sender, *heartbeat);
  const uint64_t reply_stride =
      std::clamp<uint64_t>(senders_.size() / kServersPerReplyStride, 1, kMaxReplyStride);
  // The boot id spreads the replies to servers that started together.
  if (sender.boot_id != heartbeat->boot_id() ||
      (heartbeat->boot_id() + heartbeat->sequence()) % reply_stride == 0) {
    SendReply(datagram.peer, *heartbeat);
  }
  sender.boot_id = heartbeat->boot_id();
  sender.sequence = heartbeat->sequence();
  UpdateHeartbeat(sender, *heartbeat, *bytes);
  RecordArrival(sender, missed_fraction);
}

void HeartbeatReceiver::RecordTraffic(Sender& sender, const proto::Heartbeat& heartbeat) {
  const uint64_t bytes =
      heartbeat.client_read_bytes() + heartbeat.client_write_bytes() + heartbeat.repair_bytes();
  const uint64_t previous_bytes = std::exchange(sender.traffic_bytes, bytes);
  if (heartbeat.boot_id() != sender.boot_id || bytes <= previous_bytes) return;
  // The traffic of a whole partition must not count as recent.
  const double recent_bytes = static_cast<double>(bytes - previous_bytes) /
                              static_cast<double>(heartbeat.sequence() - sender.sequence);
  const MutexLock lock(mutex_);
  if (const auto entry = server_counts_.find(heartbeat.name()); entry != server_counts_.end()) {
    rack_traffic_[entry->second.rack_index].AddAmount(runtime_.GetTime(), recent_bytes);
  }
}

void HeartbeatReceiver::UpdateHeartbeat(Sender& sender, proto::Heartbeat& heartbeat,
                                        std::string_view bytes) {
  ClearCounters(heartbeat);
  heartbeat.SerializeToString(&state_bytes_);
  const TimePoint now = runtime_.GetTime();
  const Duration max_counter_age =
      std::ssize(senders_) *
      std::max(kCounterAgePerServer, heartbeat.disks_size() * kCounterAgePerDisk);
  if (state_bytes_ == sender.state_bytes && now < sender.heartbeat_time + max_counter_age) return;
  auto complete_heartbeat = std::make_shared<proto::Heartbeat>();
  complete_heartbeat->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  sender.heartbeat = std::move(complete_heartbeat);
  sender.state_bytes = state_bytes_;
  sender.heartbeat_time = now;
}

void HeartbeatReceiver::RecordArrival(Sender& sender, double missed_fraction) {
  const MutexLock lock(mutex_);
  const Duration interval = arrivals_.listening_time - sender.listening_time;
  sender.missed_time += FromSeconds(missed_fraction * ToSeconds(interval));
  sender.listening_time = arrivals_.listening_time;
  if (std::exchange(sender.take_count, take_count_) != take_count_) {
    sender.arrival_index = arrivals_.latest.size();
    arrivals_.latest.emplace_back();
  }
  arrivals_.latest[sender.arrival_index] = {sender.heartbeat, arrivals_.listening_time,
                                            sender.index, sender.missed_time};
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
      reply.set_time_uncertainty_ms(reply_content_.time_uncertainty_ms);
    }
    reply.mutable_master_addresses()->Add(reply_content_.master_addresses.begin(),
                                          reply_content_.master_addresses.end());
    if (const auto entry = server_counts_.find(heartbeat.name()); entry != server_counts_.end()) {
      reply.set_host_server_count(entry->second.host_server_count);
      reply.set_rack_server_count(entry->second.rack_server_count);
      reply.set_rack_traffic_rate(static_cast<uint64_t>(
          rack_traffic_[entry->second.rack_index].GetValue(runtime_.GetTime())));
    }
    if (const auto entry = recipient_boot_ids_.find(heartbeat.name());
        stamp_ && entry != recipient_boot_ids_.end() && entry->second == heartbeat.boot_id()) {
      *reply.mutable_stamp() = *stamp_;
    }
    reply.set_max_failing_balance_seconds(reply_content_.max_failing_balance / 1s);
    reply.set_dead_timeout_ms(ToMilliseconds(reply_content_.dead_timeout));
    reply.set_is_repair_active(arrivals_.listening_time < repair_announcement_end_);
  }
  socket_->Send(destination,
                keys_.Sign(SignaturePurpose::kHeartbeatReply, reply.SerializeAsString()));
}

}  // namespace rackfs
