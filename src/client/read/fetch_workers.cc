#include "client/read/fetch_workers.h"

#include <system_error>

#include "client/client_context.h"
#include "runtime/linux/linux_runtime.h"

namespace rackfs {
namespace {

using FetchPromise = Promise<absl::StatusOr<VerifiedRange>>;

// `promise` belongs to `caller_runtime`.
Task<> FetchAndPostResult(RpcClient& rpc, ChunkFetch fetch, Runtime& caller_runtime,
                          FetchPromise promise) {
  absl::StatusOr<VerifiedRange> result = co_await FetchChunkRange(rpc, std::move(fetch));
  caller_runtime.Post([promise = std::move(promise), result = std::move(result)]() mutable {
    promise.SetValue(std::move(result));
  });
}

}  // namespace

struct FetchWorkers::Worker {
  explicit Worker(const RpcClientOptions& options) : rpc(thread.GetRuntime(), options) {}
  ~Worker() { thread.Stop(); }

  RuntimeThread thread;
  RpcClient rpc;
};

FetchWorkers::FetchWorkers(Runtime& runtime, const ClientConfig& config)
    : runtime_(runtime), rpc_options_(MakeRpcOptions(config)) {}

FetchWorkers::~FetchWorkers() = default;

Task<absl::StatusOr<VerifiedRange>> FetchWorkers::FetchRange(ChunkFetch fetch) {
  const size_t next_index = worker_indexes_.size() % workers_.size();
  std::unique_ptr<Worker>& slot =
      workers_[worker_indexes_.try_emplace(fetch.address, next_index).first->second];
  try {
    if (!slot) slot = std::make_unique<Worker>(rpc_options_);
  } catch (const std::system_error&) {
    if (!fallback_rpc_) fallback_rpc_ = std::make_unique<RpcClient>(runtime_, rpc_options_);
  }
  if (!slot) co_return co_await FetchChunkRange(*fallback_rpc_, std::move(fetch));
  const FetchPromise promise(runtime_);
  Runtime& worker_runtime = slot->thread.GetRuntime();
  worker_runtime.Post([&worker_runtime, task = FetchAndPostResult(slot->rpc, std::move(fetch),
                                                                  runtime_, promise)]() mutable {
    worker_runtime.Spawn(std::move(task));
  });
  co_return *co_await promise.TakeValue();
}

void FetchWorkers::Stop() { workers_ = {}; }

}  // namespace rackfs
