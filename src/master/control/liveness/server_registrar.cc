#include "master/control/liveness/server_registrar.h"

#include <spdlog/spdlog.h>

#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr size_t kMaxConcurrentRegistrations = 64;
constexpr Duration kRegistrationTimeout = 3s;

// A refused boot is examined again after this time.
constexpr Duration kRefusalInterval = 2s;

proto::ClusterCommand BuildRegisterCommand(const proto::GetRegistrationResponse& registration) {
  proto::ClusterCommand command;
  proto::RegisterServer& server = *command.mutable_register_server();
  server.set_name(registration.name());
  server.set_rack(registration.rack());
  server.set_host(registration.host());
  server.set_address(registration.address());
  server.set_boot_id(registration.boot_id());
  for (const proto::DiskRegistration& disk : registration.disks()) {
    proto::RegisterServer::Disk& entry = *server.add_disks();
    entry.set_disk_id(disk.disk_id());
    entry.set_path(disk.path());
  }
  return command;
}

}  // namespace

ServerRegistrar::ServerRegistrar(LeaderContext& context, RollbackDetector& rollback_detector)
    : context_(context),
      rollback_detector_(rollback_detector),
      queue_(context, kMaxConcurrentRegistrations,
             [this](std::string name) { return RegisterServer(std::move(name)); }) {}

void ServerRegistrar::RequestRegistration(const proto::Heartbeat& heartbeat) {
  const auto refusal = refusals_.find(heartbeat.name());
  if (refusal != refusals_.end() && refusal->second.boot_id == heartbeat.boot_id()) {
    if (context_.GetTime() < refusal->second.time + kRefusalInterval) return;
    if (!refusal->second.recheck_time) refusal->second.recheck_time = context_.GetTime();
  }
  addresses_[heartbeat.name()] = heartbeat.address();
  queue_.Schedule(heartbeat.name());
}

bool ServerRegistrar::IsClone(const proto::Heartbeat& heartbeat) const {
  const auto refusal = refusals_.find(heartbeat.name());
  return refusal != refusals_.end() && refusal->second.is_clone &&
         refusal->second.boot_id == heartbeat.boot_id() &&
         context_.GetTime() <
             refusal->second.recheck_time.value_or(context_.GetTime()) + kRefusalInterval;
}

Task<absl::Status> ServerRegistrar::RegisterServer(std::string name) {
  // A failed attempt is repeated only if another heartbeat asks for it.
  auto address = addresses_.extract(name);
  if (address.empty()) co_return absl::OkStatus();
  const std::optional<ServerIndex> server_index = context_.GetServers().FindServer(name);
  const auto is_registered_at = [&](const Address& server_address) {
    return server_index && !context_.GetServers().GetServer(*server_index).is_dead &&
           context_.GetServers().GetServer(*server_index).address == server_address;
  };
  const bool is_known_address = is_registered_at(address.mapped());
  proto::GetRegistrationRequest request;
  if (context_.liveness.HasClusterTime())
    request.set_time_unix_ms(context_.liveness.GetClusterTimeMs());
  CO_ASSIGN_OR_RETURN(const proto::GetRegistrationResponse registration,
                      co_await context_.CallAddress(
                          kGetRegistrationMethod, address.mapped(), request, kRegistrationTimeout,
                          is_known_address ? server_index : std::nullopt));
  if (registration.name() != name) {
    co_return absl::UnavailableError("another chunkserver answers at the address of " + name);
  }
  // A server of this history is registered even while frozen, so that reads find its address.
  if (!rollback_detector_.CheckStamp(name, registration.highest_stamp()) &&
      registration.highest_stamp().history_id() != context_.GetState().GetHistoryId()) {
    RecordRefusal(registration, /*is_clone=*/false, "it holds the data of another master group");
    co_return absl::OkStatus();
  }
  if (server_index && MatchesRegistration(context_.GetServers(), *server_index, registration)) {
    co_return absl::OkStatus();
  }
  if (server_index && !is_known_address && co_await IsRegisteredBootRunning(*server_index)) {
    RecordRefusal(registration, /*is_clone=*/true, "another running chunkserver has this name");
    co_return absl::OkStatus();
  }

  const absl::Status status =
      (co_await context_.Propose(BuildRegisterCommand(registration))).status();
  if (absl::IsAlreadyExists(status) || absl::IsFailedPrecondition(status) ||
      absl::IsInvalidArgument(status)) {
    RecordRefusal(registration, /*is_clone=*/false, std::string(status.message()));
    co_return absl::OkStatus();
  }
  CO_RETURN_IF_ERROR(status);
  refusals_.erase(name);
  if (server_index) context_.GetRequestFailures(*server_index) = {};
  spdlog::info("chunkserver registered: server={} rack={} address={} disk_count={}", name,
               registration.rack(), registration.address(), registration.disks_size());
  co_return absl::OkStatus();
}

Task<bool> ServerRegistrar::IsRegisteredBootRunning(ServerIndex server_index) {
  const ServerRecord server = context_.GetServers().GetServer(server_index);
  if (server.is_dead) co_return false;
  const auto registration =
      co_await context_.CallAddress(kGetRegistrationMethod, server.address,
                                    proto::GetRegistrationRequest(), kRegistrationTimeout);
  co_return registration.ok() && registration->boot_id() == server.boot_id;
}

void ServerRegistrar::RecordRefusal(const proto::GetRegistrationResponse& registration,
                                    bool is_clone, const std::string& cause) {
  Refusal& refusal = refusals_[registration.name()];
  if (refusal.boot_id != registration.boot_id()) {
    spdlog::error("chunkserver refused: server={} address={} cause={}", registration.name(),
                  registration.address(), cause);
  }
  refusal = {registration.boot_id(), is_clone, context_.GetTime()};
}

}  // namespace rackfs
