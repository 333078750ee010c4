#pragma once

#include <memory>
#include <stop_token>
#include <utility>

#include "client/client_loop.h"
#include "client/transfer/transfer_executor.h"

namespace rackfs {

// Runs a transfer on the calling thread, and its workers on further ones. Each wait blocks its
// thread, so the coroutines of the transfer never suspend.
//
// Thread ownership: thread-safe. Lifetime: `loop` must outlive it.
class BlockingExecutor final : public TransferExecutor {
 public:
  // A stop request ends each wait for an operation with Cancelled.
  BlockingExecutor(ClientLoop& loop, std::stop_token stop_token)
      : loop_(loop), stop_token_(std::move(stop_token)) {}

  // `transfer` must wait only through a BlockingExecutor.
  static absl::StatusOr<FileInfo> RunTransfer(Task<absl::StatusOr<FileInfo>> transfer);

  ClientCore& GetCore() override { return loop_.GetCore(); }
  Task<> RunCleanup(Task<absl::Status> operation) override;
  Task<> RunWorkers(size_t max_count, std::function<Task<>()> run_worker) override;

 private:
  Task<absl::Status> SpawnTask(Task<absl::Status> task, std::shared_ptr<void> owner) override;
  std::shared_ptr<void> CreateOwner(std::shared_ptr<void> object) override;

  ClientLoop& loop_;
  const std::stop_token stop_token_;
};

}  // namespace rackfs
