#include "rpc/rpc_client.h"

#include <algorithm>
#include <list>

#include <absl/container/flat_hash_map.h>

#include "rpc/client_connection.h"

namespace rackfs {

// The connections that accept calls, by address and lane.
class RpcClient::ConnectionPool {
 public:
  ConnectionPool(Runtime& runtime, RpcClientOptions options)
      : runtime_(runtime), options_(std::move(options)) {}

  // Queues `call` and returns its connection. On an error, the call has not been queued.
  absl::StatusOr<std::shared_ptr<ClientConnection>> SubmitCall(const Address& address,
                                                               ClientCall& call) {
    const size_t header_bytes = call.request.ByteSizeLong();
    RETURN_IF_ERROR(ValidateFrameSizes(header_bytes, call.options.payload.size()));
    call.request_bytes = header_bytes + call.options.payload.size();

    const auto position = index_.find(Key(address, call.options.lane));
    if (position == index_.end()) {
      RETURN_IF_ERROR(OpenConnection(address, call.options));
    } else {
      entries_.splice(entries_.end(), entries_, position->second);
    }
    entries_.back().connection->SubmitCall(call);
    return entries_.back().connection;
  }

  bool IsReceivingPayloads(const Address& address, uint32_t lane) const {
    const auto position = index_.find(Key(address, lane));
    return position != index_.end() && position->second->connection->IsReceivingPayloads();
  }

  std::optional<Duration> GetRoundTripTime(const Address& address) const {
    const auto position = silence_detectors_.find(address);
    const auto detector = position == silence_detectors_.end() ? nullptr : position->second.lock();
    if (!detector) return std::nullopt;
    return detector->GetRoundTripTime();
  }

 private:
  struct Entry {
    Address address;
    std::shared_ptr<ClientConnection> connection;
  };
  // The address points into an Entry.
  using Key = std::pair<std::string_view, uint32_t>;

  absl::Status OpenConnection(const Address& address, const CallOptions& call_options) {
    if (entries_.size() >= options_.max_connection_count) RETURN_IF_ERROR(CloseIdleConnection());
    if (options_.descriptor_limit_divisor > 0) {
      const uint64_t retained_count =
          runtime_.GetNetwork().GetDescriptorLimit() / options_.descriptor_limit_divisor;
      bool has_closed = true;
      while (has_closed && entries_.size() > retained_count)
        has_closed = CloseIdleConnection().ok();
    }
    const auto entry = entries_.insert(entries_.end(), {.address = address});
    const Key key(entry->address, call_options.lane);
    index_.emplace(key, entry);
    entry->connection = std::make_shared<ClientConnection>(runtime_, GetSilenceDetector(address),
                                                           [this, key, entry] {
                                                             index_.erase(key);
                                                             entries_.erase(entry);
                                                           });
    entry->connection->Start(address, options_, call_options.deadline);
    return absl::OkStatus();
  }

  std::shared_ptr<SilenceDetector> GetSilenceDetector(const Address& address) {
    if (silence_detectors_.size() >= 2 * entries_.size()) {
      absl::erase_if(silence_detectors_, [](const auto& item) { return item.second.expired(); });
    }
    std::weak_ptr<SilenceDetector>& slot = silence_detectors_[address];
    std::shared_ptr<SilenceDetector> detector = slot.lock();
    if (!detector) slot = detector = std::make_shared<SilenceDetector>(runtime_, address);
    return detector;
  }

  absl::Status CloseIdleConnection() {
    const auto entry = std::ranges::find_if(
        entries_, [](const Entry& candidate) { return candidate.connection->IsIdle(); });
    if (entry == entries_.end()) {
      return absl::UnavailableError(absl::StrFormat(
          "all connections are busy: max_connection_count=%d", options_.max_connection_count));
    }
    const std::shared_ptr<ClientConnection> connection = entry->connection;
    connection->Close(absl::UnavailableError("the connection was evicted"));
    return absl::OkStatus();
  }

  Runtime& runtime_;
  RpcClientOptions options_;
  // Least recently used first.
  std::list<Entry> entries_;
  absl::flat_hash_map<Key, std::list<Entry>::iterator> index_;
  absl::flat_hash_map<Address, std::weak_ptr<SilenceDetector>> silence_detectors_;
};

RpcClient::RpcClient(Runtime& runtime, RpcClientOptions options)
    : runtime_(runtime), pool_(std::make_unique<ConnectionPool>(runtime, std::move(options))) {}

RpcClient::~RpcClient() = default;

bool RpcClient::IsReceivingPayloads(const Address& address, uint32_t lane) const {
  return pool_->IsReceivingPayloads(address, lane);
}

std::optional<Duration> RpcClient::GetRoundTripTime(const Address& address) const {
  return pool_->GetRoundTripTime(address);
}

Task<absl::StatusOr<Buffer>> RpcClient::CallUntyped(uint16_t method_id, const char* method_name,
                                                    Address address,
                                                    const google::protobuf::MessageLite& request,
                                                    google::protobuf::MessageLite& response,
                                                    CallOptions options) {
  ClientCall call(runtime_, method_id, request, response, std::move(options));
  const absl::StatusOr<std::shared_ptr<ClientConnection>> connection =
      pool_->SubmitCall(address, call);
  if (!connection.ok()) call.result = connection.status();
  while (!call.result) {
    co_await call.completion.Wait((*connection)->GetCheckTime(call));
    if (!call.result) (*connection)->CheckCall(call);
  }

  absl::StatusOr<Buffer>& result = *call.result;
  if (call.has_reply) co_return std::move(result);
  const absl::Status error =
      AddContext(result.status(), absl::StrFormat("%s at %s", method_name, address));
  if (call.is_sent || GetReason(error) == ErrorReason::kOverloaded) co_return error;
  co_return WithReason(error, ErrorReason::kNotSent);
}

}  // namespace rackfs
