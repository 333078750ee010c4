#pragma once

#include <memory>
#include <vector>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "rackfs/client.h"
#include "s3/retry_queue.h"

namespace rackfs::s3 {

// The clients of one access key. The event loop of one client limits the rate of small operations,
// so further clients are created while those are concurrent. Large transfers use only the primary
// client, whose buffer limit MemoryLimiter relies on.
//
// Thread ownership: thread-safe.
class ClientGroup {
 public:
  static absl::StatusOr<std::shared_ptr<ClientGroup>> Create(const ClientConfig& config);

  ClientGroup(ClientConfig config, std::shared_ptr<Client> primary_client)
      : config_(std::move(config)), primary_client_(*primary_client), clients_({primary_client}) {}

  Client& GetPrimaryClient() const { return primary_client_; }

  Duration GetTimeout() const { return config_.timeout; }

  RetryQueue& GetRetryQueue() { return retry_queue_; }

  // Returns a client for one small operation, which counts as load until the result is destroyed.
  std::shared_ptr<Client> BorrowClient();

 private:
  const ClientConfig config_;
  Client& primary_client_;
  RetryQueue retry_queue_;
  Mutex mutex_;
  std::vector<std::shared_ptr<Client>> clients_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::s3
