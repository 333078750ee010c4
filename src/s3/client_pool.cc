#include "s3/client_pool.h"

#include <algorithm>
#include <array>
#include <filesystem>
#include <iterator>

#include "client/administration.h"
#include "common/path.h"
#include "common/status.h"
#include "runtime/linux/process_limits.h"
#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

using std::chrono::steady_clock;

constexpr Duration kSecretLifetime = 5s;
constexpr size_t kMaxSecretCount = 10'000;
// Only running requests, which the connection limit bounds, hold more groups.
constexpr size_t kMaxCachedGroupCount = 128;
// More than one, so that the pool shrinks after a peak.
constexpr size_t kMaxEvictionCount = 2;

// The clients of a key keep opening connections long after their creation.
constexpr Duration kDescriptorCheckInterval = 250ms;

// The other half is for the connections that clients and callers open until the next check.
bool IsUsingHalfOfTheDescriptors() {
  std::error_code error;
  const std::filesystem::directory_iterator entries("/proc/self/fd", error);
  if (error) return error == std::errc::too_many_files_open;
  return std::cmp_greater(std::distance(entries, {}), GetDescriptorLimit() / 2);
}

absl::Status MakeUnknownKeyError() {
  return MakeError("InvalidAccessKeyId",
                   "the access key does not exist, is revoked, or is not served by this gateway");
}

}  // namespace

std::optional<std::string> ClientPool::FindSecretKey(const std::string& access_key) {
  if (access_key == config_.access_key) return config_.secret_key;
  const MutexLock lock(mutex_);
  const auto entry = secrets_.find(access_key);
  if (entry == secrets_.end() || steady_clock::now() >= entry->second.expiry_time) {
    return std::nullopt;
  }
  return entry->second.secret_key;
}

std::shared_ptr<ClientGroup> ClientPool::FindClients(const std::string& access_key) {
  if (access_key == config_.access_key) return own_clients_;
  const MutexLock lock(mutex_);
  const auto entry = groups_.find(access_key);
  if (entry == groups_.end()) return nullptr;
  const TimePoint now = entry->second.last_use_time = steady_clock::now();
  // The caller then makes the check, which can block.
  if (groups_.size() > 1 && now >= descriptor_check_time_) {
    descriptor_check_time_ = now + kDescriptorCheckInterval;
    return nullptr;
  }
  return entry->second.group;
}

absl::StatusOr<std::string> ClientPool::FetchSecretKey(const std::string& access_key) {
  if (!IsValidUtf8(access_key)) return MakeUnknownKeyError();
  const TimePoint current_time = steady_clock::now();
  const absl::StatusOr<AccessKey> key =
      own_clients_->GetPrimaryClient().GetAccessKey(access_key).Get();
  if (absl::IsNotFound(key.status()) || absl::IsPermissionDenied(key.status())) {
    return MakeUnknownKeyError();
  }
  RETURN_IF_ERROR(key.status());
  const MutexLock lock(mutex_);
  if (secrets_.size() >= kMaxSecretCount) secrets_.clear();
  secrets_[access_key] = {key->secret_key, current_time + kSecretLifetime};
  return key->secret_key;
}

absl::StatusOr<std::shared_ptr<ClientGroup>> ClientPool::CreateClients(
    const std::string& access_key, const std::string& secret_key) {
  while (IsUsingHalfOfTheDescriptors()) {
    std::shared_ptr<ClientGroup> group;
    const MutexLock lock(mutex_);
    group = EvictIdleGroup(access_key);
    if (!group) break;
  }
  // Destroying a client can take a second, so that happens after the mutex has been released.
  std::array<std::shared_ptr<ClientGroup>, kMaxEvictionCount> evicted_groups;
  const MutexLock lock(mutex_);
  if (!groups_.contains(access_key)) {
    for (std::shared_ptr<ClientGroup>& group : evicted_groups) {
      if (groups_.size() >= kMaxCachedGroupCount) group = EvictIdleGroup(access_key);
    }
    ClientConfig config = config_;
    config.masters = GetMasterAddresses(own_clients_->GetPrimaryClient());
    config.access_key = access_key;
    config.secret_key = secret_key;
    ASSIGN_OR_RETURN(std::shared_ptr<ClientGroup> group, ClientGroup::Create(config));
    groups_[access_key].group = std::move(group);
  }
  CachedGroup& entry = groups_[access_key];
  entry.last_use_time = steady_clock::now();
  return entry.group;
}

std::shared_ptr<ClientGroup> ClientPool::EvictIdleGroup(const std::string& retained_key) {
  const auto is_in_use = [&](const auto& entry) {
    return entry.second.group.use_count() > 1 || entry.first == retained_key;
  };
  const auto entry = std::ranges::min_element(groups_, {}, [&](const auto& candidate) {
    return std::pair(is_in_use(candidate), candidate.second.last_use_time);
  });
  if (entry == groups_.end() || is_in_use(*entry)) return nullptr;
  return std::move(groups_.extract(entry).mapped().group);
}

}  // namespace rackfs::s3
