#include "s3/memory_limiter.h"

#include <vector>

#include <gtest/gtest.h>

#include "s3/errors.h"

namespace rackfs::s3 {
namespace {

TEST(MemoryLimiterTest, LeavesMemoryForOtherClientsAndReleasesIt) {
  MemoryLimiter limiter(400);
  const std::array<char, 2> clients{};
  auto reservation = limiter.ReserveMemory(&clients[0], {100, 200});
  ASSERT_TRUE(reservation.ok());
  EXPECT_EQ(GetErrorCode(limiter.ReserveMemory(&clients[0], {1}).status()).name, "SlowDown");
  EXPECT_TRUE(limiter.ReserveMemory(&clients[1], {100}).ok());
  EXPECT_FALSE(limiter.ReserveMemory(&clients[1], {101}).ok());
  reservation->reset();
  EXPECT_TRUE(limiter.ReserveMemory(&clients[1], {300}).ok());
}

TEST(MemoryLimiterTest, ChargesClientBuffersUpToTheLimitOfOneClient) {
  MemoryLimiter limiter(MemoryLimiter::kMinLimitBytes);
  std::vector<MemoryLimiter::Reservation> reservations;
  while (true) {
    const auto reservation = limiter.ReserveMemory(&limiter, {kMiB, kGiB});
    if (!reservation.ok()) break;
    reservations.push_back(*reservation);
  }
  EXPECT_EQ(reservations.size(), 128);
}

}  // namespace
}  // namespace rackfs::s3
