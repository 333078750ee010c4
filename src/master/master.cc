#include "master/master.h"

#include "common/status.h"
#include "master/command_log.h"
#include "master/compaction/compactor.h"
#include "master/control/cluster_controller.h"
#include "master/control/leader_handover.h"
#include "master/control/liveness/liveness.h"
#include "master/encoding/parity_maintenance.h"
#include "master/expiry_manager.h"
#include "master/live_settings.h"
#include "master/service/administration_service.h"
#include "master/service/chunk_locator.h"
#include "master/service/client_service.h"
#include "master/service/request_relay.h"
#include "master/service/team_load_tracker.h"
#include "master/snapshot_accounting.h"
#include "paxos/paxos_node.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace rackfs {
namespace {

// Each running repair or scrub task holds a connection to a chunkserver; a separate pool keeps
// those from displacing the ones of Paxos.
constexpr size_t kMaxMasterConnectionCount = 64;
// Files, Paxos, monitoring and connections that are opening or closing get this part of the
// descriptors.
constexpr uint64_t kDescriptorReserveDivisor = 16;
constexpr uint64_t kMinReservedDescriptorCount = 64;
// Four times the memory of an idle connection, so that connections get a quarter of the memory.
constexpr uint64_t kMemoryBytesPerConnection = 96 * kKiB;
// The log for a master that fetches a snapshot gets this part of the memory.
constexpr uint64_t kRetainedLogMemoryDivisor = 8;
// Holds the backlog of a failover, which a refusal would only send again.
constexpr size_t kRequestsPerConnection = 2;

// Returns the limit for incoming connections and those to chunkservers together.
size_t GetMaxConnectionCount(const MasterOptions& options) {
  const uint64_t reserved_count = std::min(
      options.descriptor_limit / 2,
      std::max(options.descriptor_limit / kDescriptorReserveDivisor, kMinReservedDescriptorCount));
  return std::min(options.descriptor_limit - reserved_count,
                  options.memory_bytes / kMemoryBytesPerConnection);
}

size_t GetMaxChunkserverConnectionCount(const MasterOptions& options) {
  return GetMaxConnectionCount(options) * 2 / 3;
}

MasterOptions AddDerivedSettings(MasterOptions options) {
  options.settings.control.max_connection_count = GetMaxChunkserverConnectionCount(options);
  return options;
}

// The fetched state can have the size of the whole budget.
bool CanHoldSecondState(const MetadataState& state, const metadata::MemoryLimits& limits) {
  return state.GetMemoryBudget(limits).GetClusterBytes() < limits.cluster_bytes / 4;
}

RpcClientOptions MakeClientOptions(const ClusterKeys& keys, const MasterOptions& options,
                                   size_t max_connection_count) {
  return {keys.GetServerKey(), options.use_encryption, max_connection_count};
}

}  // namespace

struct Master::Components {
  Components(Runtime& runtime, Runtime& heartbeat_runtime, const ClusterKeys& keys,
             const MasterOptions& options, std::shared_ptr<Disk> disk)
      : settings(options),
        master_client(runtime, MakeClientOptions(keys, options, kMaxMasterConnectionCount)),
        chunkserver_client(
            runtime, MakeClientOptions(keys, options, GetMaxChunkserverConnectionCount(options))),
        rpc_server(
            runtime, keys,
            {.address = options.listen_address,
             .use_encryption = options.use_encryption,
             .max_requests_in_flight = kRequestsPerConnection * GetMaxConnectionCount(options),
             .max_connection_count = GetMaxConnectionCount(options),
             .count_reserved_connections =
                 [this, max_count = GetMaxChunkserverConnectionCount(options)] {
                   return std::min<size_t>(state.GetClusterState().GetServers().GetServerCount(),
                                           max_count);
                 }}),
        paxos(
            runtime, std::move(disk), rpc_server, master_client, state,
            {.name = options.name,
             .cluster_id = options.cluster_id,
             .initial_members = options.initial_members,
             .settings = options.settings.paxos,
             .host_bandwidth = options.bandwidth.host_bandwidth,
             .max_retained_log_bytes = options.memory_bytes / kRetainedLogMemoryDivisor,
             .rack = options.rack,
             .can_hold_second_state =
                 [this, &options] {
                   return !options.request_restart ||
                          CanHoldSecondState(state, settings.GetMemoryLimits());
                 },
             .request_restart = options.request_restart,
             .get_superseding_epoch = [this] { return log.GetRestoreEvidence().superseding_epoch; },
             .get_accepted_epoch = [this] { return log.GetRestoreEvidence().accepted_epoch; },
             // Below feature level 4, only the log can show that a stamp is from a lost leader.
             .must_keep_log =
                 [this] {
                   return log.NeedsMigration() && IsAwaitingServerQuorum(log.GetRestoreState());
                 },
             .recovered_state = options.recovered_state,
             .may_lack_members = options.may_lack_members}),
        log(runtime, paxos, state, liveness, settings.GetSettings().trash_lifetime),
        liveness(runtime, heartbeat_runtime, rpc_server, master_client, keys, log,
                 settings.GetSettings().control, options.name),
        controller(runtime, chunkserver_client, log, liveness, options.bandwidth,
                   settings.GetSettings().control),
        connectivity(runtime, rpc_server, chunkserver_client, log, liveness,
                     settings.GetSettings().control, settings.GetSettings().paxos.election_timeout),
        handover(runtime, master_client, paxos, controller, connectivity,
                 settings.GetSettings().control.handover),
        locator(runtime, keys, log, liveness, settings.GetSettings()),
        expiry_manager(runtime, log, settings.GetSettings(), settings.GetMemoryLimits()),
        compactor(runtime, log, controller, expiry_manager, settings.GetSettings(),
                  proto::STORAGE_CLASS_STANDARD),
        cold_compactor(runtime, log, controller, expiry_manager, settings.GetSettings(),
                       proto::STORAGE_CLASS_COLD),
        team_load(runtime, rpc_server, master_client, paxos, options.name),
        client_service(runtime, rpc_server, chunkserver_client, keys, log, controller, locator,
                       expiry_manager, team_load, settings.GetMemoryLimits()),
        administration_service(runtime, rpc_server, log, controller, liveness, team_load, settings),
        request_relay(rpc_server, master_client, log) {
    state.SetSettingsListener(std::bind_front(&LiveSettings::ApplyLoggedValues, &settings));
  }

  LiveSettings settings;
  MetadataState state;
  RpcClient master_client;
  RpcClient chunkserver_client;
  RpcServer rpc_server;
  PaxosNode paxos;
  CommandLog log;
  LivenessMonitor liveness;
  ClusterController controller;
  ConnectivityService connectivity;
  LeaderHandover handover;
  ChunkLocator locator;
  ExpiryManager expiry_manager;
  Compactor compactor;
  Compactor cold_compactor;
  TeamLoadTracker team_load;
  ClientService client_service;
  AdministrationService administration_service;
  RequestRelay request_relay;
};

Master::Master(Runtime& runtime, Runtime& heartbeat_runtime, ClusterKeys keys,
               MasterOptions options)
    : runtime_(runtime),
      heartbeat_runtime_(heartbeat_runtime),
      keys_(std::move(keys)),
      options_(AddDerivedSettings(std::move(options))) {}

Master::~Master() = default;

Task<absl::Status> Master::Start() {
  CO_ASSIGN_OR_RETURN(std::shared_ptr<Disk> disk, runtime_.OpenDisk(options_.data_directory));
  components_ =
      std::make_unique<Components>(runtime_, heartbeat_runtime_, keys_, options_, std::move(disk));
  CO_RETURN_IF_ERROR(co_await components_->paxos.Start());
  CO_RETURN_IF_ERROR(components_->rpc_server.Start());
  CO_RETURN_IF_ERROR(co_await components_->liveness.Start(
      options_.listen_address, std::bind_front(&PaxosNode::SetUnreachable, &components_->paxos)));
  components_->controller.Start();
  components_->handover.Start();
  components_->expiry_manager.Start();
  runtime_.Spawn(UpdateSnapshotCharges(runtime_, components_->log));
  components_->team_load.Start();
  components_->compactor.Start();
  components_->cold_compactor.Start();
  runtime_.Spawn(MaintainParity(runtime_, components_->controller, components_->log.GetState(),
                                components_->settings.GetSettings()));
  co_return absl::OkStatus();
}

const ReplicatedLog* Master::GetLog() const { return components_ ? &components_->paxos : nullptr; }

ClusterController* Master::GetController() {
  return components_ ? &components_->controller : nullptr;
}

MetadataState* Master::GetState() { return components_ ? &components_->state : nullptr; }

}  // namespace rackfs
