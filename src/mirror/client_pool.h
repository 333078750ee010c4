#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "mirror/tracked_tree.h"

namespace rackfs::mirror {

// Spreads requests over a client and copies of it, each of which has its own event loop.
//
// Thread ownership: SelectClient() is thread-safe. Lifetime: `root` must outlive the pool.
class ClientPool {
 public:
  explicit ClientPool(const TreeRoot& root) : root_(root) {}

  // Adds none to a client with a bandwidth limit, which each copy would have again.
  absl::Status AddClients(size_t count);

  size_t GetClientCount() const { return copies_.size() + 1; }
  Client& SelectClient();

 private:
  const TreeRoot& root_;
  std::vector<std::unique_ptr<Client>> copies_;
  std::atomic<size_t> selection_count_ = 0;
};

}  // namespace rackfs::mirror
