#include "chunkserver/chunkserver.h"

#include <set>
#include <string_view>

#include "chunkserver/cache/cache_service.h"
#include "chunkserver/disk_loader.h"
#include "chunkserver/repair/fetch_service.h"
#include "chunkserver/service/admission_service.h"
#include "chunkserver/service/client_handlers.h"
#include "chunkserver/service/heartbeat_sender.h"
#include "chunkserver/service/leader_handlers.h"
#include "chunkserver/service/link_handlers.h"
#include "chunkserver/service/write_handlers.h"
#include "chunkserver/stamp_writer.h"
#include "common/crc32c.h"

namespace rackfs {
namespace {

constexpr int kMaxReportedPathCount = 8;

RpcServerOptions GetRpcServerOptions(ServerContext& server) {
  const ChunkserverOptions& options = server.options;
  return {.address = options.listen_address.empty() ? options.address : options.listen_address,
          .use_encryption = options.use_encryption,
          .max_bytes_in_flight = server.limits.request_bytes,
          .max_connection_count = server.limits.incoming_connection_count,
          .wrap_stream = server.GetStreamWrapper()};
}

// Returns the rate of background transfers that each need a seek.
uint64_t ComputeTransferBandwidth(Device& device) {
  const DiskCostModel& model = device.GetQueue().GetScheduler().GetCostModel();
  const uint64_t bytes = device.GetTransferBytes();
  return static_cast<uint64_t>(static_cast<double>(bytes) /
                               ToSeconds(model.GetSeekTime() + model.GetTransferTime(bytes)));
}

uint64_t GetTrafficBytes(const ServerContext& server) {
  return server.client_reads.GetBytes() + server.client_writes.GetBytes() +
         server.repair_writes.GetBytes();
}

void PublishStatus(ServerContext& server) {
  proto::Heartbeat heartbeat;
  heartbeat.set_boot_id(server.boot_id);
  const MasterView master_view = server.exchange.GetMasterView();
  std::set<std::string_view> failed_paths(server.options.disk_directories.begin(),
                                          server.options.disk_directories.end());
  for (const std::unique_ptr<ServedDisk>& disk : server.disks) {
    disk->monitor.SetDeadTimeout(master_view.dead_timeout);
    disk->monitor.ExportMetrics();
    if (disk->monitor.HasFailed()) {
      if (disk->monitor.CheckResponsive().ok()) heartbeat.add_source_only_disk_ids(disk->id);
      continue;
    }
    failed_paths.erase(disk->path);
    proto::DiskHealth& health = *heartbeat.add_disks();
    health = disk->monitor.GetHealth(master_view.max_failing_balance);
    health.set_disk_id(disk->id);
    health.set_bandwidth(disk->bandwidth);
    health.set_transfer_bandwidth(ComputeTransferBandwidth(disk->device));
  }
  proto::Heartbeat::FailedPaths& checksums = *heartbeat.mutable_failed_paths();
  for (const std::string_view path : failed_paths) {
    checksums.add_crc32cs(ComputeCrc32c(path));
    if (checksums.paths_size() < kMaxReportedPathCount) checksums.add_paths(std::string(path));
  }
  server.peer_monitor.FillReport(heartbeat);
  const BandwidthEstimate& estimate = server.bandwidth_estimator.GetEstimate();
  server.link_load_monitor.SampleTraffic(
      server.runtime.GetTime(), GetTrafficBytes(server),
      std::min(estimate.host_share, server.options.bandwidth.rack_bandwidth));
  heartbeat.set_is_link_busy(server.link_load_monitor.MayBeSaturated());
  heartbeat.set_is_uplink_busy(estimate.IsUplinkBusy());
  heartbeat.set_has_findings(server.findings.HasFindings());
  ReportStamps(server, heartbeat);
  heartbeat.set_client_read_bytes(server.client_reads.GetBytes());
  heartbeat.set_client_write_bytes(server.client_writes.GetBytes());
  heartbeat.set_repair_bytes(server.repair_writes.GetBytes());
  heartbeat.set_scrub_bytes(server.scrub_reads.GetBytes());
  server.exchange.PublishStatus({std::move(heartbeat), server.runtime.GetTime()});
}

void UpdateNetworkLimits(ServerContext& server, AdmissionService& admission_service,
                         CacheService& cache_service) {
  const MasterView view = server.exchange.GetMasterView();
  server.bandwidth_estimator.UpdateEstimate(server.runtime.GetTime(), GetTrafficBytes(server),
                                            view);
  const BandwidthEstimate& estimate = server.bandwidth_estimator.GetEstimate();
  const RateLimit host_cap = GetBackgroundCap(server.options.settings, estimate.host_share);
  server.ingress_cap.SetLimit(host_cap);
  server.egress_cap.SetLimit(host_cap);

  // The time on this server's share of the uplink, weighted by the uplink's oversubscription.
  const auto uplink_rate = static_cast<double>(estimate.rack_share + 1);
  server.uplink_cost =
      FromSeconds(kMiB / uplink_rate * static_cast<double>(estimate.host_share) / uplink_rate);
  server.client_traffic_limiter.UpdateLimits(estimate, view.is_repair_active);

  admission_service.SampleUsage();

  cache_service.UpdateLimits(view.is_repair_active);
}

Task<> RunPeriodicWork(ServerContext& server, AdmissionService& admission_service,
                       CacheService& cache_service) {
  StampWriter stamp_writer(server);
  while (true) {
    co_await server.runtime.Sleep(server.options.settings.heartbeat_interval);
    stamp_writer.StoreLatestStamp();
    PublishStatus(server);
    server.read_ahead_cache.EvictIdleWindows();
    UpdateNetworkLimits(server, admission_service, cache_service);
  }
}

}  // namespace

struct Chunkserver::Components {
  Components(Runtime& runtime, Runtime& second_runtime, ClusterKeys keys,
             ChunkserverOptions options)
      : server(runtime, std::move(keys), std::move(options)),
        rpc_server(runtime, server.keys, GetRpcServerOptions(server)),
        fetch_service(server, rpc_server),
        cache_service(server, rpc_server),
        admission_service(server, cache_service, rpc_server),
        heartbeat_runtime(second_runtime),
        heartbeat_sender(heartbeat_runtime, server.keys, server.options, server.exchange) {}

  ServerContext server;
  RpcServer rpc_server;
  FetchService fetch_service;
  CacheService cache_service;
  AdmissionService admission_service;
  Runtime& heartbeat_runtime;
  HeartbeatSender heartbeat_sender;
};

Chunkserver::Chunkserver(Runtime& runtime, Runtime& heartbeat_runtime, ClusterKeys keys,
                         ChunkserverOptions options)
    : components_(std::make_unique<Components>(runtime, heartbeat_runtime, std::move(keys),
                                               std::move(options))) {
  RegisterClientHandlers(components_->server, components_->admission_service,
                         components_->cache_service, components_->rpc_server);
  RegisterWriteHandlers(components_->server, components_->admission_service,
                        components_->rpc_server);
  RegisterLeaderHandlers(components_->server, components_->rpc_server);
  RegisterLinkHandlers(runtime, components_->server.rpc_client, components_->rpc_server);
}

Chunkserver::~Chunkserver() = default;

Task<absl::Status> Chunkserver::Start() {
  ServerContext& server = components_->server;
  CO_RETURN_IF_ERROR(co_await LoadDisks(server));
  CO_RETURN_IF_ERROR(components_->rpc_server.Start());
  for (const std::unique_ptr<ServedDisk>& disk : server.disks) disk->StartBackgroundTasks();
  PublishStatus(server);
  server.runtime.Spawn(
      RunPeriodicWork(server, components_->admission_service, components_->cache_service));
  components_->heartbeat_runtime.Post([components = components_.get()] {
    components->heartbeat_runtime.Spawn(components->heartbeat_sender.SendHeartbeats());
  });
  co_return absl::OkStatus();
}

}  // namespace rackfs
