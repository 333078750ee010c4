#include "runtime/linux/connection_threads.h"

#include <thread>

#include <gmock/gmock.h>

#include "runtime/linux/linux_runtime.h"

namespace rackfs {
namespace {

// The unused reactor makes the loop appear saturated.
class ConnectionThreadsTest : public ::testing::Test {
 protected:
  void TearDown() override { runtime_.Shutdown(); }

  // Runs transfers of `stream_count` streams until one leaves the loop or `duration` has passed.
  bool IsAnyTransferOffloaded(uint64_t stream_count, Duration duration, bool is_bulk = false) {
    const TimePoint end = runtime_.GetTime() + duration;
    bool is_offloaded = false;
    for (uint64_t index = 0; !is_offloaded && runtime_.GetTime() < end; ++index) {
      if (is_bulk) threads_.RecordBulkTransfer();
      const auto result = StartTask(runtime_, threads_.RunTransfer(index % stream_count, [] {
        std::this_thread::sleep_for(20us);
        return std::this_thread::get_id();
      }));
      while (!result.IsSet()) {
        queue_->RunCallbacks();
        runtime_.RunReady();
      }
      is_offloaded = runtime_.RunUntilComplete(result.TakeValue()) != std::this_thread::get_id();
    }
    return is_offloaded;
  }

  LinuxRuntime runtime_;
  std::shared_ptr<CallbackQueue> queue_ = std::make_shared<CallbackQueue>();
  Reactor reactor_{*queue_};
  ConnectionThreads threads_{{runtime_, reactor_, queue_}};
};

TEST_F(ConnectionThreadsTest, OffloadsTheTransfersOfManyStreams) {
  if (GetAvailableCoreCount() < 4) GTEST_SKIP() << "connection threads require 4 cores";
  EXPECT_TRUE(IsAnyTransferOffloaded(/*stream_count=*/16, 60s));
}

TEST_F(ConnectionThreadsTest, KeepsTheTransfersOfFewStreamsOnTheLoop) {
  EXPECT_FALSE(IsAnyTransferOffloaded(/*stream_count=*/4, 50ms));
}

TEST_F(ConnectionThreadsTest, KeepsTransfersOnTheLoopBesideBulkTransfers) {
  EXPECT_FALSE(IsAnyTransferOffloaded(/*stream_count=*/16, 50ms, /*is_bulk=*/true));
}

}  // namespace
}  // namespace rackfs
