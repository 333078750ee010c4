#include "chunkserver/server_context.h"

#include "common/metrics.h"

namespace rackfs {
namespace {

WriteCreditOptions MakeCreditOptions(const ChunkserverOptions& options,
                                     const ResourceLimits& limits) {
  return {.bandwidth = options.GetServerBandwidth(),
          // Admission control lets one team use 7/8, and frames can arrive after their credit.
          .memory_bytes = limits.write_stream_bytes * 4 / 5,
          .has_several_disks = options.disk_directories.size() > 1};
}

}  // namespace

TrafficCounter::TrafficCounter(const std::string& kind)
    : metric_(GetCounter("rackfs_chunkserver_bytes_total",
                         "Payload bytes that this chunkserver has read or written.",
                         {{"kind", kind}})) {}

void TrafficCounter::AddBytes(uint64_t bytes) {
  bytes_ += bytes;
  metric_.Increment(static_cast<double>(bytes));
}

ServerContext::ServerContext(Runtime& main_runtime, ClusterKeys cluster_keys,
                             ChunkserverOptions server_options)
    : runtime(main_runtime),
      keys(std::move(cluster_keys)),
      options(std::move(server_options)),
      limits(ComputeResourceLimits(options)),
      boot_id(runtime.GetRandom() | 1),
      ingress_cap(runtime, GetBackgroundCap(options.settings, options.bandwidth.host_bandwidth)),
      egress_cap(runtime, GetBackgroundCap(options.settings, options.bandwidth.host_bandwidth)),
      client_traffic_limiter(runtime),
      write_credits(runtime, MakeCreditOptions(options, limits)),
      rpc_client(runtime, {.key = keys.GetServerKey(),
                           .require_encryption = options.use_encryption,
                           .max_connection_count = limits.outgoing_connection_count,
                           .wrap_stream = GetStreamWrapper()}) {}

StreamWrapper ServerContext::GetStreamWrapper() {
  return [this](std::shared_ptr<Stream> stream) {
    link_load_monitor.AddStream(stream);
    return client_traffic_limiter.WrapStream(receive_window_sharer.WrapStream(std::move(stream)));
  };
}

absl::StatusOr<ServedDisk*> ServerContext::FindDisk(DiskId disk_id) const {
  for (const std::unique_ptr<ServedDisk>& disk : disks) {
    if (disk->id == disk_id) return disk.get();
  }
  return absl::UnavailableError(
      absl::StrFormat("no such disk: server=%s disk_id=%016x", options.name, disk_id));
}

}  // namespace rackfs
