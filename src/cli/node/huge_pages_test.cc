#include "cli/node/huge_pages.h"

#include <pthread.h>

#include <cstdlib>
#include <ctime>
#include <vector>

#include <gtest/gtest.h>

#include "common/constants.h"

// Every thread then uses the arena whose memory it frees.
const char* malloc_conf = "narenas:1";

namespace rackfs {
namespace {

TEST(HugePagesTest, ThreadThatOnlyFreesMemoryDoesNotDeadlock) {
  EnableHugePagesForLargeHeap();
  std::vector<void*> blocks(64);
  for (void*& block : blocks) block = std::malloc(kMiB);
  const auto free_blocks = [](void* argument) -> void* {
    for (void* block : *static_cast<std::vector<void*>*>(argument)) std::free(block);
    return nullptr;
  };
  pthread_t thread = {};
  ASSERT_EQ(pthread_create(&thread, nullptr, free_blocks, &blocks), 0);
  const timespec deadline = {.tv_sec = std::time(nullptr) + 20};
  // After a deadlock, a failure message could not be allocated.
  if (pthread_timedjoin_np(thread, nullptr, &deadline) != 0) std::abort();
}

}  // namespace
}  // namespace rackfs
