#include "mirror/client_pool.h"

#include "client/client_loop.h"
#include "common/status.h"

namespace rackfs::mirror {

absl::Status ClientPool::AddClients(size_t count) {
  const ClientConfig& config = ClientLoop::FromClient(root_.client).GetConfig();
  if (config.max_bytes_per_second != 0) return absl::OkStatus();
  for (size_t index = 0; index < count; ++index) {
    ASSIGN_OR_RETURN(std::unique_ptr<Client> copy, root_.CopyClient());
    copies_.push_back(std::move(copy));
  }
  return absl::OkStatus();
}

Client& ClientPool::SelectClient() {
  const size_t index = selection_count_++ % GetClientCount();
  return index == copies_.size() ? root_.client : *copies_[index];
}

}  // namespace rackfs::mirror
