#include "s3/retry_queue.h"

#include <chrono>

#include <gtest/gtest.h>

namespace rackfs::s3 {
namespace {

TEST(RetryQueueTest, AdmitsOneRequestForEachPath) {
  RetryQueue queue;
  RetryQueue::Permit permit = queue.AcquirePermit("/bucket/key");
  EXPECT_TRUE(queue.AcquirePermit("/bucket/other"));

  auto second = std::async(std::launch::async, [&] { return queue.AcquirePermit("/bucket/key"); });
  EXPECT_EQ(second.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  permit.reset();

  EXPECT_TRUE(second.get());
  EXPECT_TRUE(queue.AcquirePermit("/bucket/key"));
}

}  // namespace
}  // namespace rackfs::s3
