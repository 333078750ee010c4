#include "master/control/liveness/server_registrar.h"

#include <algorithm>
#include <iterator>

#include <spdlog/spdlog.h>

#include "common/coverage_probe.h"
#include "protocol/boot_id.h"
#include "protocol/chunkserver_methods.h"

namespace rackfs {
namespace {

constexpr Duration kRegistrationTimeout = 3s;

// A refused boot is examined again after this time.
constexpr Duration kRefusalInterval = 2s;

// A boot that has asked for no examination for this long is forgotten.
constexpr Duration kSilentBootLifetime = 1min;

// The servers of a rack have adjacent indexes, so after a mass restart they would become writable
// together, and their uplink would carry all writes. A random delay mixes the racks of a cluster
// that is too large to be registered at once.
constexpr size_t kServersPerDelayUnit = 256;
constexpr Duration kDelayUnit = 25ms;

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

bool IsBootRemoved(const ServerTable& servers, const std::string& name, uint64_t boot_id) {
  if (servers.FindServer(name)) return false;
  for (ServerIndex index = 0; index < servers.GetServerCount(); ++index) {
    const ServerRecord& server = servers.GetServer(index);
    if (server.is_removed && IsSameProcess(server.boot_id, boot_id) && server.name == name) {
      return true;
    }
  }
  return false;
}

}  // namespace

ServerRegistrar::ServerRegistrar(LeaderContext& context, RollbackDetector& rollback_detector)
    : context_(context),
      rollback_detector_(rollback_detector),
      queue_(context, context.settings.max_registration_count,
             [this](std::string name) { return RegisterServer(std::move(name)); }) {}

void ServerRegistrar::RequestRegistration(const proto::Heartbeat& heartbeat) {
  const TimePoint now = context_.GetTime();
  // A further boot must not extend the time for which the registered one is presumed to run.
  TimePoint request_time = now;
  for (auto entry = examinations_.lower_bound({heartbeat.name(), 0});
       entry != examinations_.end() && entry->first.first == heartbeat.name();) {
    const bool has_ended = entry->second.heartbeat_time + kSilentBootLifetime < now;
    if (!has_ended && entry->second.is_clone) {
      request_time = std::min(request_time, entry->second.request_time.value_or(now));
    }
    entry = has_ended ? examinations_.erase(entry) : std::next(entry);
  }
  const auto [entry, is_new] = examinations_.try_emplace({heartbeat.name(), heartbeat.boot_id()});
  Examination& examination = entry->second;
  if (is_new) examination.is_clone = IsOtherBootReachable(heartbeat);
  examination.heartbeat_time = now;
  if (examination.refusal_time && now < *examination.refusal_time + kRefusalInterval) return;
  if (const FeatureLevel level = context_.GetState().GetFeatureLevel();
      !SupportsFeatureLevel(heartbeat, level)) {
    RecordRefusal(entry->first, /*is_clone=*/false,
                  absl::StrFormat("its release does not support feature level %d", level));
    return;
  }
  if (!examination.request_time) examination.request_time = request_time;
  senders_[heartbeat.name()] = {heartbeat.address(), heartbeat.boot_id()};
  const ServerTable& servers = context_.GetServers();
  const size_t unit_count = servers.GetServerCount() / kServersPerDelayUnit;
  const std::optional<ServerIndex> index = servers.FindServer(heartbeat.name());
  Duration delay{};
  if (unit_count > 0 && index && servers.GetServer(*index).boot_id != heartbeat.boot_id()) {
    delay = Duration(context_.runtime.GetRandomBelow(unit_count * kDelayUnit.count()));
  }
  queue_.Schedule(heartbeat.name(), delay);
}

bool ServerRegistrar::IsClone(const proto::Heartbeat& heartbeat) const {
  const auto entry = examinations_.find({heartbeat.name(), heartbeat.boot_id()});
  const TimePoint now = context_.GetTime();
  return entry != examinations_.end() && entry->second.is_clone &&
         now < entry->second.request_time.value_or(now) + kRefusalInterval;
}

Task<absl::Status> ServerRegistrar::RegisterServer(std::string name) {
  // A failed attempt is repeated only if another heartbeat asks for it.
  const auto entry = senders_.extract(name);
  if (entry.empty()) co_return absl::OkStatus();
  const Sender& sender = entry.mapped();
  const Boot boot(name, sender.boot_id);
  const std::optional<ServerIndex> server_index = context_.GetServers().FindServer(name);
  const ServerRecord record =
      server_index ? context_.GetServers().GetServer(*server_index) : ServerRecord{.is_dead = true};
  const bool is_known_address = !record.is_dead && record.address == sender.address;

  absl::StatusOr<proto::GetRegistrationResponse> registration;
  if (!record.is_dead) {
    registration =
        co_await FetchRegistration(record.address, is_known_address ? server_index : std::nullopt);
  }
  if (registration.ok() && registration->boot_id() == record.boot_id &&
      sender.boot_id != record.boot_id) {
    RecordRefusal(boot, /*is_clone=*/true,
                  "another running chunkserver has the name of the one at " + sender.address);
  } else {
    examinations_[boot].is_clone = false;
    if (!is_known_address) {
      // The registered boot has not answered either, so a failure counts against the server.
      registration =
          co_await FetchRegistration(sender.address, record.is_dead ? std::nullopt : server_index);
    }
  }
  CO_RETURN_IF_ERROR(registration.status());
  if (registration->name() != name) {
    co_return absl::UnavailableError("another chunkserver answers at the address of " + name);
  }
  // A boot that started after the request needs its own heartbeat, which has its feature level.
  if (registration->boot_id() != sender.boot_id && registration->boot_id() != record.boot_id) {
    co_return absl::OkStatus();
  }
  co_return co_await LogRegistration(*std::move(registration));
}

Task<absl::StatusOr<proto::GetRegistrationResponse>> ServerRegistrar::FetchRegistration(
    Address address, std::optional<ServerIndex> server_index) {
  proto::GetRegistrationRequest request;
  if (context_.liveness.HasClusterTime()) {
    request.set_time_unix_ms(context_.liveness.GetClusterTime().earliest_ms);
  }
  return context_.CallAddress(kGetRegistrationMethod, std::move(address), request,
                              kRegistrationTimeout, server_index);
}

Task<absl::Status> ServerRegistrar::LogRegistration(proto::GetRegistrationResponse registration) {
  const std::string& name = registration.name();
  const Boot boot(name, registration.boot_id());
  // A server of this history is registered even while frozen, so that reads find its address.
  if (!rollback_detector_.CheckStamp(registration) &&
      registration.highest_stamp().history_id() != context_.GetState().GetHistoryId()) {
    RecordRefusal(boot, /*is_clone=*/false, "it holds the data of another master group");
    co_return absl::OkStatus();
  }
  // A registration would end the drain of disks that were reported as safe to remove.
  if (IsBootRemoved(context_.GetServers(), name, registration.boot_id())) {
    RecordRefusal(boot, /*is_clone=*/false,
                  "remove-server has removed it; stop it, or restart it to add it again");
    co_return absl::OkStatus();
  }
  // Once registered and stamped, a new server would confirm a history that may be rolled back. Nor
  // may one that no earlier leader has known vote for the acceptance of a restore. In the state
  // kReported, its stamp can be from this leader.
  const RestoreState restore_state = context_.GetRestoreState();
  const bool may_be_new =
      !FindKnownServer(context_.GetServers(), registration) &&
      (!registration.has_highest_stamp() || restore_state == RestoreState::kReported);
  const bool is_deferred = restore_state == RestoreState::kUnconfirmed
                               ? !CanConfirmHistory(registration, context_.GetState())
                               : !AllowsChanges(restore_state) &&
                                     restore_state != RestoreState::kMigrating && may_be_new;
  if (is_deferred && HasUsedServer(context_.GetState())) {
    // RecordRefusal() would delay the registration by kRefusalInterval after the confirmation.
    if (!std::exchange(examinations_[boot].is_deferral_logged, true)) {
      spdlog::warn(
          "chunkserver registration deferred until the known chunkservers confirm the state of "
          "this "
          "master; if all earlier disks are lost, run `accept-restore`: server={}",
          name);
    }
    co_return absl::OkStatus();
  }
  proto::ClusterCommand command = BuildRegisterCommand(registration);
  proto::RegisterServer& server = *command.mutable_register_server();
  // After the raise to level 4, the periodic probe of each server records its zone.
  if (context_.GetState().HasFeatureLevel(kFeatureLevel4)) server.set_zone(registration.zone());
  const absl::Status refusal = RemoveRefusedDisks(server);
  if (refusal.ok()) {
    examinations_.erase(boot);
  } else {
    RecordRefusal(boot, /*is_clone=*/false, std::string(refusal.message()));
    context_.Spawn(RenewClonedDisks(registration));
  }
  const std::optional<ServerIndex> server_index = context_.GetServers().FindServer(name);
  // A known server is registered even without disks, which releases its previous ones.
  const bool is_change =
      server_index ? !MatchesRegistration(context_.GetServers(), *server_index, server) ||
                         context_.GetServers().GetServer(*server_index).zone != server.zone()
                   : refusal.ok() || !server.disks().empty();
  if (!is_change || !context_.GetState().ValidateRegistration(server).ok()) {
    co_return absl::OkStatus();
  }
  CO_RETURN_IF_ERROR((co_await context_.Propose(command)).status());
  if (server_index) context_.GetRequestFailures(*server_index) = {};
  spdlog::info("chunkserver registered: server={} rack={} address={} disk_count={}", name,
               server.rack(), server.address(), server.disks_size());
  co_return absl::OkStatus();
}

absl::Status ServerRegistrar::RemoveRefusedDisks(proto::RegisterServer& command) const {
  const auto disks = std::exchange(*command.mutable_disks(), {});
  absl::Status refusal = context_.GetState().ValidateRegistration(command);
  for (const proto::RegisterServer::Disk& disk : disks) {
    *command.add_disks() = disk;
    const absl::Status status = context_.GetState().ValidateRegistration(command);
    if (!status.ok()) command.mutable_disks()->RemoveLast();
    refusal.Update(status);
  }
  return refusal;
}

Task<> ServerRegistrar::RenewClonedDisks(proto::GetRegistrationResponse registration) {
  for (const proto::DiskRegistration& disk : registration.disks()) {
    if (!context_.IsActive()) co_return;
    const std::optional<DiskIndex> index = context_.GetServers().FindDisk(disk.disk_id());
    if (!index || !context_.CheckCallable(*index).ok()) continue;
    // A moved disk keeps its id if its old server releases it, which that never does for a hung
    // one.
    const DiskView& view = context_.GetCatalog().GetDisk(*index);
    if (view.condition != DiskCondition::kHealthy && !view.is_evacuated) continue;
    const auto owner = co_await FetchRegistration(
        context_.GetServers().GetServerOfDisk(*index).address, std::nullopt);
    if (!owner.ok() || owner->name() == registration.name() ||
        std::ranges::count(owner->disks(), disk.disk_id(), &proto::DiskRegistration::disk_id) ==
            0) {
      continue;
    }
    RACKFS_COVERAGE_PROBE("registrar.cloned_disk_renewed");
    proto::RenewDiskIdRequest request;
    request.set_boot_id(registration.boot_id());
    request.set_disk_id(disk.disk_id());
    // The next examination repeats a failed request.
    (co_await context_.CallAddress(kRenewDiskIdMethod, registration.address(), request,
                                   kRegistrationTimeout))
        .IgnoreError();
  }
}

bool ServerRegistrar::IsOtherBootReachable(const proto::Heartbeat& heartbeat) const {
  const std::optional<ServerIndex> index = context_.GetServers().FindServer(heartbeat.name());
  return index &&
         std::ranges::any_of(context_.GetServers().GetServer(*index).disks,
                             [&](DiskIndex disk) { return context_.CheckCallable(disk).ok(); });
}

void ServerRegistrar::RecordRefusal(const Boot& boot, bool is_clone, const std::string& cause) {
  Examination& examination = examinations_[boot];
  if (!examination.refusal_time) {
    spdlog::error("chunkserver or disk refused: server={} cause={}", boot.first, cause);
  }
  examination = {.is_clone = is_clone,
                 .refusal_time = context_.GetTime(),
                 .heartbeat_time = context_.GetTime()};
}

}  // namespace rackfs
