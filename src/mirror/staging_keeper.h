#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "rackfs/client.h"

namespace rackfs::mirror {

// Keeps finished staging files from expiring while the others of a long run are transferred.
//
// Thread ownership: thread-safe. Lifetime: `client` must outlive it.
class StagingKeeper {
 public:
  explicit StagingKeeper(Client& client)
      : client_(client), thread_([this](const std::stop_token& token) { TouchFiles(token); }) {}

  void AddFile(uint64_t file_id);

 private:
  void TouchFiles(const std::stop_token& stop_token);

  Client& client_;
  std::mutex mutex_;
  std::condition_variable_any stop_request_;
  // Guarded by `mutex_`.
  std::vector<uint64_t> file_ids_;
  std::jthread thread_;
};

}  // namespace rackfs::mirror
