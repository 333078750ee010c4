#pragma once

#include "client/backlog_limiter.h"
#include "client/link_reporter.h"
#include "client/masters/client_session.h"
#include "client/masters/master_client.h"
#include "client/memory_budget.h"
#include "client/read/cache_reader.h"
#include "client/read/read_health.h"
#include "client/request_admitter.h"
#include "client/retry.h"
#include "client/write/chunk_pool.h"
#include "client/write/send_window.h"
#include "client/write/write_tuning.h"
#include "common/constants.h"
#include "rackfs/client_config.h"
#include "rpc/rpc_client.h"
#include "runtime/rate_limiter.h"
#include "runtime/synchronization.h"

namespace rackfs {

// The usual size of one WriteChunk or ReadChunk request. A frame always fits into an empty chunk.
inline constexpr uint64_t kFrameBytes = kMinChunkBytes;

// Separate connections keep bulk data from delaying small requests.
inline constexpr uint32_t kControlLane = 0;
inline constexpr uint32_t kSmallReadLane = 1;
inline constexpr uint32_t kLargeReadLane = 2;
inline constexpr uint32_t kRetryReadLane = 3;
inline constexpr uint32_t kFirstWriteLane = 4;
inline constexpr uint32_t kWriteLaneCount = 2;
inline constexpr uint32_t kFirstStreamLane = kFirstWriteLane + kWriteLaneCount;
inline constexpr uint32_t kStreamLaneCount = 4;

class FetchWorkers;

inline RpcClientOptions MakeRpcOptions(const ClientConfig& config) {
  return {.key = {.identity = config.access_key, .secret = config.secret_key},
          .require_encryption = config.encryption,
          // The loop and the three fetch workers then leave half to the application.
          .descriptor_limit_divisor = 8};
}

// The state that all operations of one client share.
//
// Thread ownership: belongs to `runtime`. Lifetime: must outlive Runtime::Shutdown().
struct ClientContext {
  ClientContext(Runtime& client_runtime, ClientConfig client_config,
                FetchWorkers* workers = nullptr, WriteTuning tuning = {})
      : runtime(client_runtime),
        config(std::move(client_config)),
        fetch_workers(workers),
        write_tuning(tuning) {
    if (!config.fails_fast_on_overload) DisableEarlyRefusals();
  }

  // See ClientCore::DisableEarlyRefusals().
  void DisableEarlyRefusals() {
    for (BacklogLimiter* limiter : {&read_limiter, &write_limiter, &small_write_limiter,
                                    &masters.GetQueryLimiter(), &masters.GetMutationLimiter()}) {
      limiter->DisableRefusals();
    }
    retry_budget.DisableRefusals();
    read_admitter.DisableRefusals();
    write_admitter.DisableRefusals();
    memory.writes.DisableRefusals();
    memory.demand_reads.DisableRefusals();
  }

  // The time at which an operation fails unless it makes progress from now on.
  TimePoint GetDeadline() const { return runtime.GetTime() + config.timeout; }

  // Waits until `config.max_bytes_per_second` admits `byte_count` bytes. Call it before taking a
  // deadline, so that the wait does not count as a lack of progress.
  Task<> WaitForBandwidth(uint64_t byte_count) {
    (co_await bandwidth_limiter.Acquire(byte_count, kNoDeadline)).IgnoreError();
  }

  // Returns the size of a stream's steps: `max_bytes`, or less under a low bandwidth limit.
  uint64_t GetStepBytes(uint64_t max_bytes) const {
    return bandwidth_limiter.GetTransferBytes(kBlockBytes, max_bytes, /*max_duration=*/250ms);
  }

  Runtime& runtime;
  const ClientConfig config;
  // May be null.
  FetchWorkers* const fetch_workers;
  const WriteTuning write_tuning;
  RpcClient rpc{runtime, MakeRpcOptions(config)};
  RequestBudget retry_budget{runtime,
                             {.capacity = 1024, .tokens_per_success = 0.5, .tokens_per_second = 2}};
  RequestBudget hedge_budget{runtime,
                             {.capacity = 64, .tokens_per_success = 0.05, .tokens_per_second = 5}};
  // Streams are exempt: their windows bound their backlog.
  BacklogLimiter read_limiter{runtime, retry_budget, BacklogLimiter::GetTransferOptions()};
  BacklogLimiter write_limiter{runtime, retry_budget, BacklogLimiter::GetTransferOptions()};
  BacklogLimiter small_write_limiter{runtime, retry_budget, BacklogLimiter::GetSmallWriteOptions()};
  RequestAdmitter read_admitter{runtime, rpc, read_limiter, RequestAdmitter::Kind::kRead};
  RequestAdmitter write_admitter{runtime, rpc, write_limiter, RequestAdmitter::Kind::kWrite};
  RateLimiter bandwidth_limiter{
      runtime, {.bytes_per_second = config.max_bytes_per_second, .records_wait_time = false}};
  MemoryBudget memory{runtime, config.timeout, config.memory_bytes,
                      write_tuning.shares_wide_memory};
  MasterClient masters{runtime, rpc, retry_budget, config};
  ClientSession session{runtime, masters, config.timeout};
  SendWindow send_window{runtime};
  // The frames of all chunks that await their reply.
  size_t pending_frame_count = 0;
  WriteHealth write_health{runtime};
  LinkReporter link_reporter{runtime, masters, write_health};
  SourceMonitor source_monitor{runtime, rpc, kControlLane,
                               [this](DiskId disk_id) { link_reporter.ReportSlowDisk(disk_id); }};
  ReadHealth read_health{runtime, source_monitor, config.rack};
  CacheReader cache_reader{runtime, rpc, masters, source_monitor};
  // When a replica last answered a request of CheckFile().
  TimePoint verification_time = TimePoint::min();
  ChunkPool chunk_pool{*this};
  // Held by each report of a damaged replica that is in flight.
  Semaphore damage_reports{runtime, 16};
};

}  // namespace rackfs
