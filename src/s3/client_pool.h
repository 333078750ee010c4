#pragma once

#include <map>
#include <memory>
#include <string>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "rackfs/client.h"

namespace rackfs::s3 {

// The secrets and clients of the access keys in use. A request runs with its caller's key, so the
// masters enforce grants, quotas and revocation.
//
// Thread ownership: thread-safe.
class ClientPool {
 public:
  // `own_client` was created from `config`. Other keys are served only if it is an administrator's.
  ClientPool(ClientConfig config, std::shared_ptr<Client> own_client)
      : config_(std::move(config)), own_client_(std::move(own_client)) {}

  absl::StatusOr<std::string> GetSecretKey(const std::string& access_key);

  // Call only after the caller has proved that it knows `secret_key`. Returns SlowDown if the pool
  // is full and all of its clients are in use.
  absl::StatusOr<std::shared_ptr<Client>> GetClient(const std::string& access_key,
                                                    const std::string& secret_key);

 private:
  struct CachedSecret {
    std::string secret_key;
    TimePoint expiry_time;
  };
  struct CachedClient {
    std::shared_ptr<Client> client;
    TimePoint last_use_time;
  };

  // Removes the least recently used client that no request holds, or returns null.
  std::shared_ptr<Client> EvictIdleClient() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ClientConfig config_;
  const std::shared_ptr<Client> own_client_;
  Mutex mutex_;
  std::map<std::string, CachedSecret> secrets_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, CachedClient> clients_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::s3
