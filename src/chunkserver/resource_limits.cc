#include "chunkserver/resource_limits.h"

#include <algorithm>

namespace rackfs {
namespace {

// Each of the two replica caches and the incoming connections get a quarter of the descriptors, and
// the outgoing connections an eighth. The rest is for repair and for connections that are closing.
constexpr uint64_t kDescriptorLimitDivisor = 4;
constexpr uint64_t kMaxOpenReplicaCount = 4096;
constexpr uint64_t kMinIncomingConnectionCount = 64;
constexpr uint64_t kMaxIncomingConnectionCount = 8192;
constexpr uint64_t kMaxOutgoingConnectionCount = 1024;

// Four background streams of a disk can transfer 8 MiB at a time within this.
constexpr uint64_t kSufficientTransferBudgetBytes = 48 * kMiB;

// The rest of the cap is for the acknowledgements of traffic in the opposite direction, which are
// up to 2.2% of it, and for retransmissions that no limiter has seen yet.
constexpr double kUsableCapFraction = 0.965;

// TCP, IP and Ethernet headers add 4.6% at an MTU of 1,500 bytes, and TLS adds 0.2%.
constexpr uint64_t kPayloadBytesPerOverheadByte = 20;

// The leader budgets 90% of each cap as payload, which leaves this factor for overhead and bursts.
constexpr double kRepairWindowFactor = kUsableCapFraction / 0.9;

// A retransmission is known only from a later reply. At most this part of a second's bytes is
// requested at a time, so that the unknown ones are few when a stalled connection resumes.
constexpr uint64_t kRunningBytesDivisor = 2;

// A known retransmission also pays for those unknown ones, and for duplicate acknowledgements.
constexpr uint64_t kRetransmissionFactor = 2;

// The default memory limit is this much of the server's bandwidth, within the following bounds. The
// minimum overrides the others. See journal/dense-servers.md.
constexpr uint64_t kDefaultMemorySeconds = 2;
constexpr uint64_t kMaxDefaultBytesPerDisk = 256 * kMiB;
constexpr uint64_t kMachineMemoryDivisor = 4;
constexpr uint64_t kMinDefaultMemoryBytes = 512 * kMiB;

uint64_t ComputeMemoryLimit(const ChunkserverOptions& options) {
  if (options.settings.memory_limit_bytes > 0) return options.settings.memory_limit_bytes;
  return std::max(kMinDefaultMemoryBytes,
                  std::min({kDefaultMemorySeconds * options.GetServerBandwidth(),
                            kMaxDefaultBytesPerDisk * options.disk_directories.size(),
                            options.machine_memory_bytes / kMachineMemoryDivisor}));
}

// The checksums of a slower server take under a tenth of its event loop, and a handoff would only
// add CPU time and latency.
constexpr uint64_t kMinOffloadingBandwidth = 500'000'000;
constexpr uint64_t kMinOffloadedBytes = 512 * kKiB;

uint64_t ComputeMinOffloadedBytes(const ChunkserverOptions& options) {
  if (options.settings.offloads_whole_blocks) return kBlockBytes;
  return options.GetServerBandwidth() >= kMinOffloadingBandwidth ? kMinOffloadedBytes : UINT64_MAX;
}

}  // namespace

ResourceLimits ComputeResourceLimits(const ChunkserverOptions& options) {
  // The rest is for idle pooled buffers, connections and the inventory.
  const uint64_t unit_bytes = ComputeMemoryLimit(options) / 32;
  const uint64_t disk_count = std::max<size_t>(options.disk_directories.size(), 1);
  const uint64_t replica_count =
      std::min(kMaxOpenReplicaCount, options.descriptor_limit / kDescriptorLimitDivisor);
  const uint64_t connection_count =
      std::clamp(options.descriptor_limit / kDescriptorLimitDivisor, kMinIncomingConnectionCount,
                 kMaxIncomingConnectionCount);
  // A share of many disks would not hold transfers that amortize a seek. The leader's bandwidth
  // budget leaves most of these buffers unused, since the disks share one link.
  const uint64_t transfer_budget_bytes =
      std::max({3 * unit_bytes / disk_count,
                std::min(3 * unit_bytes / 2, kSufficientTransferBudgetBytes), kMaxFrameBytes});
  return {.request_bytes = 6 * unit_bytes,
          .write_stream_bytes = 10 * unit_bytes,
          .stripe_bytes = unit_bytes,
          .degraded_read_bytes = 2 * unit_bytes,
          .incoming_connection_count = connection_count,
          .outgoing_connection_count = std::min(connection_count / 2, kMaxOutgoingConnectionCount),
          .min_offloaded_checksum_bytes = ComputeMinOffloadedBytes(options),
          .read_stream_bytes = std::max(5 * unit_bytes / disk_count, 3 * kMaxFrameBytes),
          .read_ahead_bytes = transfer_budget_bytes,
          .background_read_bytes = std::max(unit_bytes / disk_count, kMaxFrameBytes),
          .repair_buffer_bytes = transfer_budget_bytes,
          .replica_cache = {.max_replica_count = std::max<uint64_t>(replica_count / disk_count, 1),
                            .max_index_bytes = 3 * unit_bytes / 2 / disk_count}};
}

uint64_t ComputeStreamBufferBytes(uint64_t budget_bytes, uint64_t stream_count) {
  return budget_bytes / (stream_count + 2);
}

RateLimit GetRepairRateLimit(const ChunkserverSettings& settings, uint64_t bytes_per_second) {
  if (!settings.enable_pacing) return {};
  const auto limit =
      static_cast<uint64_t>(static_cast<double>(bytes_per_second) * kRepairWindowFactor);
  return {.bytes_per_second = limit,
          .window_bytes = limit,
          .max_running_bytes = limit / kRunningBytesDivisor};
}

double GetBackgroundShare(const ChunkserverSettings& settings) {
  return settings.enable_pacing ? kBackgroundBandwidthFraction * kUsableCapFraction : 0;
}

RateLimit GetBackgroundCap(const ChunkserverSettings& settings, uint64_t bandwidth) {
  if (!settings.enable_pacing) return {};
  const auto cap =
      static_cast<uint64_t>(static_cast<double>(bandwidth) * GetBackgroundShare(settings)) + 1;
  return {.bytes_per_second = cap, .window_bytes = cap};
}

uint64_t GetGuaranteedClientRate(uint64_t bandwidth) {
  // With protocol overhead and repair, this is 94% of the link, so that its queue drains.
  constexpr double kClientFraction = 0.65;
  return static_cast<uint64_t>(static_cast<double>(bandwidth) * kClientFraction) + 1;
}

uint64_t EstimateWireBytes(uint64_t payload_bytes) {
  // The request, the headers of the reply, its last partial segment, and their acknowledgements.
  constexpr uint64_t kFetchOverheadBytes = 640;
  return payload_bytes + payload_bytes / kPayloadBytesPerOverheadByte + kFetchOverheadBytes;
}

uint64_t EstimateRetransmissionBytes(uint64_t retransmitted_bytes) {
  return kRetransmissionFactor * retransmitted_bytes;
}

}  // namespace rackfs
