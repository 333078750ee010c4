#include "s3/client_group.h"

#include <algorithm>

#include "client/administration.h"
#include "common/status.h"
#include "runtime/linux/system_call.h"

namespace rackfs::s3 {
namespace {

// A busy client batches its requests and polls instead of sleeping, so each is filled in turn.
// journal/s3-gateway.md has the measurements.
constexpr int64_t kOperationCountPerClient = 6;
constexpr size_t kMaxClientCount = 4;
constexpr size_t kCoreCountPerClient = 8;

int64_t GetOperationCount(const std::shared_ptr<Client>& client) { return client.use_count() - 1; }

}  // namespace

absl::StatusOr<std::shared_ptr<ClientGroup>> ClientGroup::Create(const ClientConfig& config) {
  ASSIGN_OR_RETURN(std::shared_ptr<Client> client, Client::Create(config));
  return std::make_shared<ClientGroup>(config, std::move(client));
}

std::shared_ptr<Client> ClientGroup::BorrowClient() {
  static const size_t max_client_count =
      std::min(kMaxClientCount, GetAvailableCoreCount() / kCoreCountPerClient);
  const MutexLock lock(mutex_);
  for (const std::shared_ptr<Client>& client : clients_) {
    if (GetOperationCount(client) < kOperationCountPerClient) return client;
  }
  if (clients_.size() < max_client_count) {
    ClientConfig config = config_;
    config.masters = GetMasterAddresses(primary_client_);
    absl::StatusOr<std::unique_ptr<Client>> client = Client::Create(std::move(config));
    if (client.ok()) return clients_.emplace_back(*std::move(client));
  }
  return *std::ranges::min_element(clients_, {}, GetOperationCount);
}

}  // namespace rackfs::s3
