#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include <absl/status/statusor.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "s3/client_group.h"

namespace rackfs::s3 {

// The secrets and clients of the access keys in use. A request runs with its caller's key, so the
// masters enforce grants, quotas and revocation.
//
// Thread ownership: thread-safe.
class ClientPool {
 public:
  // `own_clients` was created from `config`. Other keys are served only if it is an
  // administrator's.
  ClientPool(ClientConfig config, std::shared_ptr<ClientGroup> own_clients)
      : config_(std::move(config)), own_clients_(std::move(own_clients)) {}

  // These do not block. If they return nothing, call the corresponding method below, which may.
  std::optional<std::string> FindSecretKey(const std::string& access_key);
  std::shared_ptr<ClientGroup> FindClients(const std::string& access_key);

  absl::StatusOr<std::string> FetchSecretKey(const std::string& access_key);

  // Call only after the caller has proved that it knows `secret_key`. Also destroys the clients
  // of idle keys while descriptors are scarce.
  absl::StatusOr<std::shared_ptr<ClientGroup>> CreateClients(const std::string& access_key,
                                                             const std::string& secret_key);

 private:
  struct CachedSecret {
    std::string secret_key;
    TimePoint expiry_time;
  };
  struct CachedGroup {
    std::shared_ptr<ClientGroup> group;
    TimePoint last_use_time;
  };

  // Removes the least recently used group that no request holds, or returns null.
  std::shared_ptr<ClientGroup> EvictIdleGroup(const std::string& retained_key)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ClientConfig config_;
  const std::shared_ptr<ClientGroup> own_clients_;
  Mutex mutex_;
  std::map<std::string, CachedSecret> secrets_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, CachedGroup> groups_ ABSL_GUARDED_BY(mutex_);
  TimePoint descriptor_check_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rackfs::s3
